#!/usr/bin/env bash
# Builds dist/inquest-VERSION-TARGET.tar.gz and its checksum, for this machine's platform.
# Its binary is for real nodes, so it has no `lab` or `demo`, and none of the code that lies.
set -euo pipefail
cd "$(dirname "$0")/.."

stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
cargo install --locked --no-track --no-default-features --path crates/inquest --root "$stage"

version=$("$stage/bin/inquest" --version)
name="inquest-${version##* }-$(rustc -vV | sed -n 's/^host: //p')"
mkdir -p "$stage/$name" dist
mv "$stage/bin/inquest" "$stage/$name/"
git archive HEAD README.md CHANGELOG.md CONTRIBUTING.md clients deploy docs programs | tar -x -C "$stage/$name"

tar -czf "dist/$name.tar.gz" -C "$stage" "$name"
(cd dist && shasum -a 256 "$name.tar.gz" > "$name.tar.gz.sha256")
echo "dist/$name.tar.gz"
