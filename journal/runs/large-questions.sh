#!/bin/bash
# large-questions.sh BINARY NAME...: runs some rows of large-questions.md, one fleet at a time, and prints a line for each.
bin=$(realpath "$1") && shift
TIMEFORMAT='%R s, CPU %U + %S s'
FIGURES='(everyday_|recent_|owner_gone_)?(wrong|p50_ms|p99_ms)|unanswered|(vertices|bytes|round_trips)_median|offline_check_ms|neither_percent|old_to_recent_p.*'

bench() {
    timeout -s INT 240 "$bin" lab bench "$@" >"$INQUEST_DIR/out" 2>&1
    echo "exit $?" $(grep -E "^($FIGURES) " "$INQUEST_DIR/out") "$(grep -m1 -E '^(wrong:|error)' "$INQUEST_DIR/out" | cut -c-130)"
}
ask() {
    { time "$bin" "$@" --json >"$INQUEST_DIR/out"; echo "exit $?"; } 2>&1 | xargs echo -n
    python3 -c 'import json, sys
answer = json.load(sys.stdin)
print("", *(len(answer.get(it, [])) for it in ("tuples", "vertices", "missing")), *answer.get("stats", {}).values())' <"$INQUEST_DIR/out"
}
quietly() { "$bin" "$@" >/dev/null 2>&1; }
now() { date -u +%FT%T.%3NZ; }

# The load is stopped before each question.
table() {
    quietly lab up --nodes 8 --rate 20000 --seed 6100211 && sleep 65
    at=$(now) && quietly lab rate 0 && sleep 5
    for _ in $(seq "$1"); do ask get r-3 route --at "$at"; done
}
link() {
    quietly lab up --nodes 16 --rate 2000 --seed 6100212 && sleep 20
    peer=$("$bin" get r-9 link | sort -t, -k2n | grep -om1 'link(r-[0-9]*')
    from=$(now) && quietly drop r-9 "$peer)" && sleep 1.5 && to=$(now)
    quietly lab rate 0 && sleep 15
    for _ in $(seq "$1"); do ask effects r-9 "$peer)" --from "$from" --to "$to"; done
}
dead() {
    quietly lab up --nodes 16 --rate 500 --seed 6100213 && sleep 15
    quietly lab rate 0 && sleep 5 && from=$(now) && sleep 2
    kill -9 "$(cat "$INQUEST_DIR/pids/r-12")" && sleep 22
    for _ in $(seq "$1"); do ask effects r-12 --from "$from" --to "$(now)"; done
}

for name; do
    INQUEST_DIR=$(mktemp -d) && export INQUEST_DIR
    echo -n "$name: "
    case $name in
    wide) bench wide --nodes 300 --rate 200 --seed 6100201 --repeats 3 ;;
    storm) bench wide --shape storm --nodes 200 --rate 200 --seed 6100202 --repeats 3 ;;
    deep) bench deep --nodes 300 --rate 200 --seed 6100203 --repeats 3 ;;
    fifty) bench wide --at-once 50 --nodes 100 --rate 100 --qps 5 --seed 6100204 --repeats 1 ;;
    absent) bench absent --nodes 300 --rate 200 --seed 6100205 ;;
    everyday) bench everyday --nodes 64 --seed 6100206 --seconds 10 ;;
    hot) bench incident --hot --nodes 64 --seed 6100207 --qps 1 --seconds 15 --window-s 20 ;;
    quarter) bench incident --silence-quarter --nodes 200 --rate 200 --seed 6100208 --qps 5 --seconds 15 --window-s 20 ;;
    beside) bench incident --beside-wide 10 --nodes 100 --rate 200 --seed 6100209 --qps 5 --seconds 15 --window-s 20 ;;
    old) bench old --seed 6100210 ;;
    table | link | dead) $name "${REPEATS:-3}" ;;
    esac
    quietly lab down
    rm -rf "$INQUEST_DIR"
done
