//! The pairs of trials that can show a change to matter.

use itertools::{Itertools, iproduct};

use super::{Set, Trials, minus};

impl Trials<'_> {
    /// Pairs of sets to undo that differ only in the key of one change, the likeliest to end otherwise first.
    /// The other changes are all made, made up to that one, undone, or split into the `causes` and the rest.
    pub fn contrasts(&self, one: usize, causes: &Set) -> Vec<[Set; 2]> {
        let (count, own) = (self.changes().len(), self.set_of(self.of_its_key(one)));
        let records = self.set_of(self.changes().iter().positions(|it| it.place().is_some()));
        let (all, later) = (self.set_of(0..count), &records & &self.set_of(one + 1..count));
        let rest = minus(&records, causes);
        let others = [self.none(), later.clone(), records, rest, causes.clone(), all];
        let values = [self.set_of([one]), own.clone()];
        let pair = |(others, value): (&Set, &Set)| {
            let made = &minus(others, &own) | &(&own & &later);
            [&made | value, made]
        };
        iproduct!(&others, &values).map(pair).unique().collect()
    }
}
