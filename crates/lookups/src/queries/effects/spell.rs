//! How long a derived or received tuple stood. A record that only renews its causes does not end it.

use std::ops::Range;

use inquest_log::{Read, Version};
use inquest_roster::Position;
use inquest_rules::{Pattern, Tuple};
use inquest_sealed::View;
use inquest_sealed::cap::{Cap, Limits};

use crate::queries::changes::first_version;

const RENEWALS: Cap =
    Cap::new(16_384, "effects were followed through only the first {} renewals of a tuple");

#[derive(Default)]
pub(super) struct Spell {
    pub renewals: Vec<Position>,
    /// The record after the last of them.
    pub next: Option<Position>,
    /// Whether the tuple lasted to the end of the span.
    pub has_lasted: bool,
    pub limits: Limits,
}

impl Spell {
    /// `span` begins with the key's next record after the one that gave it this tuple.
    pub fn read(view: &View, key: &Pattern, tuple: &Tuple, span: Range<Position>) -> Read<Self> {
        let renews = |position| {
            let record = view.log.record(position)?;
            Read::Ok(record.entry.event().is_some_and(|it| it.present && it.tuple == *tuple))
        };
        let mut spell = Self::default();
        if !renews(span.start)? {
            return Ok(spell);
        }
        spell.next = first_version(view, key, span.clone(), |&Version { position, .. }| {
            let count = spell.renewals.len() + 1;
            let goes_on = renews(position)?
                && !RENEWALS.is_exceeded_by(count, view.cluster, &mut spell.limits);
            spell.renewals.extend(goes_on.then_some(position));
            Ok((!goes_on).then_some(position))
        })?;
        spell.has_lasted = spell.next.is_none();
        if !spell.limits.is_empty()
            && let Some(last) = view.log.version(tuple.key(), span.end)?
        {
            spell.has_lasted = renews(last.position)?;
        }
        Ok(spell)
    }
}
