//! Where the asked node's log overrules the notes in a why-not.
//!
//! The model nominates only ways that the notes have. But an offer that the node once held has come by its
//! path, whatever they leave out.

use inquest_roster::NodeId;
use inquest_rules::{Pattern, Program, Tuple, Value};
use inquest_sealed::notes::{FleetNotes, Note};
use itertools::Itertools;

/// By their paths, those of a node's ended offers that pass a link or come from a source which is not noted.
pub(crate) fn unnoted_offers(
    program: &Program,
    (node, offers): (NodeId, &[Tuple]),
    [own, links]: [&FleetNotes; 2],
) -> Vec<(NodeId, Pattern)> {
    let names = |one, other| {
        links.by(one).any(|it| matches!(&it.what, Note::Input { tuple, .. } if program.nodes_named(tuple).contains(&other)))
    };
    let is_noted = |path: &[NodeId]| {
        let mut hops = [node].into_iter().chain(path.iter().copied()).tuple_windows();
        hops.all(|(one, other)| names(one, other) && names(other, one))
            && path.last().is_none_or(|last| own.givers().contains(last))
    };
    let has_unnoted_path = |offer: &&Tuple| {
        program
            .values(offer)
            .iter()
            .any(|it| matches!(it, Some(Value::Path(path)) if !is_noted(path)))
    };
    let paths =
        offers.iter().filter(has_unnoted_path).filter_map(|it| program.pattern_by_path(node, it));
    paths.map(|it| (node, it)).collect()
}
