//! Which spaces share buckets, and how wide their rows are.

use super::fact::{Shape, VALUES};
use super::family::{Family, MAX_MEMBERS, Member};
use super::origin::MAX_ROOM;
use super::space::Space;
use crate::Program;

/// The program's spaces from number 2 on, and their families.
///
/// Two spaces are of one family if a rule has atoms of both with the same stem. That affects only
/// the speed.
pub(super) fn lay_out(program: &Program) -> (Vec<Space>, Vec<Family>) {
    let spaces = (2..=u8::MAX).take(2 * program.tables.len());
    let shapes: Vec<_> = spaces.map(|space| Shape::new(program.table_at(space), space)).collect();
    let mut clans: Vec<Vec<_>> = shapes.iter().map(|shape| vec![shape]).collect();
    for rule in &program.rules {
        let atoms: Vec<_> = rule.body.reads().map(|(_, atom)| atom).chain([&rule.head]).collect();
        for (a, b) in atoms.iter().flat_map(|a| atoms.iter().map(move |b| (a, b))) {
            if a.space < b.space && a.stem() == b.stem() {
                unite(&mut clans, a.space, b.space);
            }
        }
    }
    let (mut spaces, mut families) = (Vec::new(), Vec::new());
    for (family, clan) in (0..=u8::MAX).zip(&mut clans) {
        // A step reads the node's own rows most often, and its sends least.
        clan.sort_by_key(|shape| (shape.is_message(), shape.space % 2));
        families.push(Family::new(clan[0].stem(), clan.len()));
        for (number, &&shape) in (0..).zip(&*clan) {
            let width = (VALUES + shape.values() + room(program, &shape)) as u8;
            spaces.push(Space::new(shape, Member { family, number, width }));
        }
    }
    spaces.sort_by_key(|space| space.shape.space);
    (spaces, families)
}

fn unite(clans: &mut Vec<Vec<&Shape>>, a: u8, b: u8) {
    let [a, b] =
        [a, b].map(|space| clans.iter().position(|it| it.iter().any(|it| it.space == space)));
    if let Some((a, b)) =
        a.zip(b).filter(|&(a, b)| a != b && clans[a].len() + clans[b].len() <= MAX_MEMBERS)
    {
        let joining = clans.remove(a.max(b));
        clans[a.min(b)].extend(joining);
    }
}

/// The cells for a row's support: enough for the plain atoms, and for a `count` or `every` of two.
fn room(program: &Program, shape: &Shape) -> usize {
    let writers = program.writers_of(shape.space).filter(|_| shape.is_derived());
    let usual = writers.map(|rule| rule.body.atoms.len() + 2 * usize::from(rule.body.gathers()));
    usual.max().unwrap_or(0).min(MAX_ROOM)
}
