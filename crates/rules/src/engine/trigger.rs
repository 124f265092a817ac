//! Which of the changes that marked a key its new record blames.

use inquest_roster::{NodeId, Position};

use super::fact::Row;
use super::marks::{Mark, release};
use super::origin::Origin;
use super::space::Rows;
use super::step::Step;
use super::word::Word;
use crate::follows::Trigger;

/// The records that left marks, since no mark was pending.
#[derive(Default)]
pub(super) struct Changes {
    changes: Vec<Change>,
    /// Their stems.
    words: Vec<Word>,
    /// The sessions opened in this tick, by peer.
    pub opened: Vec<(NodeId, Position)>,
}

struct Change {
    position: Position,
    stem: u32,
    peer: u16,
    /// `None` for a record that is not an event.
    space: Option<u8>,
    present: bool,
}

impl Changes {
    /// The number that the next change will get.
    #[inline]
    pub fn next(&self) -> u32 {
        self.changes.len() as u32
    }

    #[inline]
    pub fn push(&mut self, space: u8, row: Row, present: bool) {
        let (position, stem, peer) = (row.position(), self.words.len() as u32, row.peer());
        self.changes.push(Change { position, stem, peer, space: Some(space), present });
        row.stem.iter().for_each(|&word| self.words.push(word));
    }

    /// Adds a record that is not an event.
    pub fn push_record(&mut self, position: Position) {
        self.changes.push(Change { position, stem: 0, peer: 0, space: None, present: true });
    }

    #[inline]
    pub fn position(&self, mark: &Mark) -> Position {
        self.changes[mark.change as usize].position
    }

    /// The record that opened a session to `peer` in this tick.
    #[inline]
    pub fn open(&self, peer: u16) -> Option<Position> {
        let at = self.opened.binary_search_by_key(&NodeId(peer), |&(peer, _)| peer).ok()?;
        Some(self.opened[at].1)
    }

    #[inline]
    pub fn clear(&mut self) {
        release(&mut self.changes);
        release(&mut self.words);
    }
}

impl Step<'_> {
    /// Of the changes that marked a key: the last that could have given the `new` row,
    /// or else the last that could have ended the `old` one, or else an upgrade.
    ///
    /// The predicates of [`crate::follows`] decide, unless the answer is plain without them.
    #[inline]
    pub fn trigger(
        &self,
        marks: &[Mark],
        is_stale: bool,
        rows: Rows,
        new: Option<(Row, Origin)>,
        old: Option<Row>,
    ) -> Position {
        let (state, last) = (&*self.state, &marks[marks.len() - 1]);
        if marks[0].change == last.change {
            return state.changes.position(last);
        }
        let changes = marks.iter().rev().map(|it| (it, &state.changes.changes[it.change as usize]));
        let events = changes.clone().filter_map(|(mark, it)| Some((mark, it, it.space?)));
        let ask = |change: &Change, space, predicate: &dyn Fn(Trigger) -> bool| {
            let shape = &state.store.space(space).shape;
            let stem = &state.changes.words[change.stem as usize..][..shape.stem()];
            let key = shape.tuple(stem, change.peer, &[], &state.values);
            predicate(Trigger {
                position: change.position,
                key: key.key(),
                present: change.present,
            })
        };
        let (program, me) = (self.program, state.me);
        let tuple = |row| rows.shape().tuple_of(row, &state.values);
        let gave = new.and_then(|(row, Origin { rule, support })| {
            let may_give = |it: Trigger| {
                program.may_give(me, it, &tuple(row), rule, support, &mut state.env.borrow_mut())
            };
            events.clone().find(|&(_, change, space)| {
                support.contains(&change.position)
                    || self.code.uses(space).is_read_indirectly && ask(change, space, &may_give)
            })
        });
        let ended = || {
            let (row, rule) = (old?, rows.origin(old?).rule);
            let may_end = |it: Trigger| {
                program.may_end(me, it, &tuple(row), rule, &mut state.env.borrow_mut())
            };
            events.clone().find(|&(mark, change, space)| {
                mark.pins == rule.0 && !is_stale || ask(change, space, &may_end)
            })
        };
        gave.or_else(ended).map(|(_, change, _)| change.position).unwrap_or_else(|| {
            let upgrade = changes.clone().rfind(|(_, change)| change.space.is_none());
            state.changes.position(upgrade.map_or(last, |(mark, _)| mark))
        })
    }
}
