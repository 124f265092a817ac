//! Claims that compare a record with the node's whole state at that point.

use inquest_log::{Entry, Key, LinkKey, Read, Record};
use inquest_roster::Position;
use inquest_rules::{Cause, Derivation, Event, Kind, Obstacle, Tuple};

use super::fault::{Finding, Found};
use super::narrow::Few;
use super::words::{self, Words};
use crate::View;

pub(super) fn inconsistent(
    view: &View,
    key: &[u8],
    before: Position,
    among: Option<&[Key]>,
) -> Found {
    let subject = Tuple::new(key, &[]);
    if !is_settled(view, &subject, before)? {
        return Ok(None);
    }
    let (program, _) = view.rules_at(before - 1)?;
    let by_rule = program.table(subject.table()).is_some_and(|table| {
        table.kind == if subject.is_outgoing() { Kind::Message } else { Kind::Derived }
    });
    let pattern = program
        .pattern_of_key(key)
        .filter(|pattern| by_rule && pattern.exact_key().is_some_and(|exact| exact == key));
    let Some(pattern) = pattern else { return Ok(None) };
    let held = view.standing(key, before)?;
    let candidates = match among {
        Some(keys) => program.evaluate(
            view.node(),
            &pattern,
            &mut Few::of(view, before, keys, held.as_ref())?,
        ),
        None => program.evaluate(view.node(), &pattern, &mut view.facts(before)),
    };
    let owed = candidates?.into_iter().next();
    match (&owed, &held) {
        (None, None) => Ok(None),
        (Some(owed), Some(held)) if derives(held, owed) => not_sent_again(view, held, before),
        _ => differs(view, &subject, before, owed.as_ref(), held.as_ref()).map(Some),
    }
}

pub(super) fn superseded(view: &View, position: Position, cause: Position) -> Found {
    let record = view.log.record(position)?;
    let cites = matches!(
        record.entry.event().map(|event| &event.cause),
        Some(Cause::Rule { support, .. } | Cause::Choice { support, .. }) if support.contains(&cause)
    );
    if !cites || cause >= position {
        return Ok(None);
    }
    let cited = view.cause(cause)?;
    let Some((key, _)) = cited.entry.key() else { return Ok(None) };
    let words = Words::at(view, position)?;
    let by_then = match view.log.version(&key, position)? {
        Some(version) if version.position == cause => return Ok(None),
        Some(version) => format!("record {} had taken its place", version.position),
        None => "it was gone".to_owned(),
    };
    let deed = format!(
        "{}, relying on {}, which no longer stood",
        words.assertion(&record.entry),
        words.key(&key)
    );
    let statements = [
        words.record(&record),
        words.citation(&cited),
        format!("by the node's own index, {by_then}"),
    ];
    Ok(Some(Finding::lie(deed, statements).disproving(position)))
}

pub(super) fn disallowed(view: &View, position: Position) -> Found {
    let record = view.log.record(position)?;
    let Some(Event { tuple, present: true, cause: Cause::Choice { .. } }) = record.entry.event()
    else {
        return Ok(None);
    };
    let (program, _) = view.rules_at(position)?;
    let Some(choice) = program.pattern_of(tuple) else { return Ok(None) };
    let words = Words::new(view.cluster);
    let unmet = match program.obstacles(view.node(), &choice, &mut view.facts(position))?.first() {
        None => return Ok(None),
        Some(Obstacle::Blocked { by, .. }) => {
            format!(
                "the rules forbid that while this stands: {}",
                words.record(&view.log.standing(*by, position)?)
            )
        }
        Some(_) => "on the state that it had logged by then, no rule allows that".to_owned(),
    };
    let deed = format!("{}, which the rules did not allow", words.deed(&record.entry));
    Ok(Some(Finding::lie(deed, [words.record(&record), unmet]).disproving(position)))
}

pub(super) fn misreplaced(view: &View, position: Position) -> Found {
    let record = view.log.record(position)?;
    let Some(Event { tuple, cause, .. }) = record.entry.event() else { return Ok(None) };
    if record.entry.opens_step() {
        return Ok(None);
    }
    let live = view.log.version(tuple.key(), position)?.map(|version| version.position);
    let conflict = if matches!(cause, Cause::Reset { .. }) && live.is_none() {
        "by the node's own index, it held no such belief".to_owned()
    } else if let Cause::Rule { replaces, .. } = cause
        && live != *replaces
    {
        let (named, live) =
            (words::positions(replaces.as_slice()), words::positions(live.as_slice()));
        format!("it supersedes {named}, yet the node's own index has {live} for that key")
    } else if let Some(twin) = view.log.last_change(tuple.key(), position, record.step)? {
        format!("record {} changes the same key in the same step", twin.position)
    } else {
        return Ok(None);
    };
    let words = Words::at(view, position)?;
    let deed = format!("{}, and misstates what it held until then", words.assertion(&record.entry));
    Ok(Some(Finding::lie(deed, [words.record(&record), conflict]).disproving(position)))
}

/// Whether a correct node has brought this key up to date by `before`.
fn is_settled(view: &View, subject: &Tuple, before: Position) -> Read<bool> {
    if before == 0 || !view.ends_step(before)? {
        return Ok(false);
    }
    if !subject.is_outgoing() || view.log.block_at(before - 1)?.positions.end == before {
        return Ok(true);
    }
    Ok(view.log.record(view.log.record(before - 1)?.step)?.entry == Entry::Flush)
}

fn derives(record: &Record, owed: &Derivation) -> bool {
    matches!(
        record.entry.event(),
        Some(Event { tuple, present: true, cause: Cause::Rule { support, .. } })
            if *tuple == owed.tuple && *support == owed.support
    )
}

/// A send that stands must belong to the current session.
fn not_sent_again(view: &View, held: &Record, before: Position) -> Found {
    let sent = held.entry.event().map(|event| &event.tuple).filter(|tuple| tuple.is_outgoing());
    let Some(sent) = sent else { return Ok(None) };
    let open = view.log.version(&LinkKey::Outgoing.of(sent.peer()), before)?;
    Ok(open.filter(|open| open.position > held.position).map(|open| {
        let words = Words::new(view.cluster);
        let peer = words.node(sent.peer());
        let statements = [
            format!("{}, and that still stood before position {before}", words.record(held)),
            format!(
                "record {} opens a new session to {peer}, which does not repeat it",
                open.position
            ),
        ];
        Finding::lie(format!("did not send {}, which it owed", words.tuple(sent)), statements)
    }))
}

fn differs(
    view: &View,
    subject: &Tuple,
    before: Position,
    owed: Option<&Derivation>,
    held: Option<&Record>,
) -> Read<Finding> {
    let words = Words::at(view, before - 1)?;
    let key = words.tuple(subject);
    let given = owed.map(|owed| words.statement(&owed.tuple));
    let kept = held.and_then(|held| held.entry.event()).map(|event| words.statement(&event.tuple));
    let (holds, lacks) =
        if subject.is_outgoing() { ("stood by", "did not send") } else { ("held", "left out") };
    let deed = match (&given, &kept) {
        (Some(given), Some(kept)) if given == kept => format!("{holds} {kept} on false grounds"),
        (Some(given), Some(kept)) => format!("{holds} {kept}, although its own log gives {given}"),
        (Some(given), None) => format!("{lacks} {given}, which its own log gives"),
        (None, kept) => {
            format!(
                "{holds} {}, although nothing in its log gives it",
                kept.as_ref().unwrap_or(&key)
            )
        }
    };
    let logged =
        held.map_or_else(|| format!("no record of {key} stands"), |held| words.record(held));
    let ruled = match owed.zip(given) {
        Some((owed, given)) => format!("{given}, from {}", words::positions(&owed.support)),
        None => format!("no {key}"),
    };
    let last = view.log.record(before - 1)?;
    let when = format!("before position {before} ({})", last.time);
    let finding = Finding::lie(
        deed,
        [
            format!("{when}, {logged}"),
            format!("on the state that it had logged by then, the rules give {ruled}"),
        ],
    );
    // An older record may have been true when it was made.
    Ok(match held {
        Some(held) if held.position >= last.step => finding.disproving(held.position),
        _ => finding,
    })
}
