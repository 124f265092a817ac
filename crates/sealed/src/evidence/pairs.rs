//! Two statements by one node that conflict on their face.

use inquest_log::{Commitment, Head};
use inquest_roster::{Signed, Statement};

use super::Unproven;
use super::fault::Finding;
use super::words::Words;
use crate::Cluster;
use crate::seal::Vote;

/// A head leaves its node only once its block is on the disk, so a restart alone abandons none.
/// Heads of two incarnations show a lost disk or a second process, and no lie.
pub(super) fn heads(cluster: &Cluster, both: &[Signed<Head>; 2]) -> Result<Finding, Unproven> {
    let [one, other] = by_one_node(cluster, both)?;
    Unproven::unless(one.blocks == other.blocks && one.root != other.root)?;
    let say = |head: &Head| format!("its first {} blocks have the hash {}", head.blocks, head.root);
    if both[0].incarnation == both[1].incarnation {
        return Ok(Finding::lie("signed two different histories", [say(one), say(other)]));
    }
    let deed = "went on without blocks that it had signed, which may hold confirmed writes";
    Ok(Finding::loss(deed, [one, other].map(|head| format!("at {}, {}", head.closed, say(head)))))
}

/// A retransmission may cut spans anew, so only two accounts of the very same span conflict.
pub(super) fn commitments(
    cluster: &Cluster,
    both: &[Signed<Commitment>; 2],
) -> Result<Finding, Unproven> {
    let [one, other] = by_one_node(cluster, both)?;
    let (first, second) = one.sent.zip(other.sent).ok_or(Unproven::False)?;
    Unproven::unless(both[0].incarnation == both[1].incarnation && one.to == other.to)?;
    Unproven::unless((first.from, first.until) == (second.from, second.until))?;
    Unproven::unless(first.hash != second.hash)?;
    let words = Words::new(cluster);
    let statements = [(&both[0], first.hash), (&both[1], second.hash)]
        .map(|(signed, hash)| format!("{} gives them the hash {hash}", words.commitment(signed)));
    let deed = format!("gave {} two accounts of what it had sent", words.node(one.to));
    Ok(Finding::lie(deed, statements))
}

pub(super) fn votes(cluster: &Cluster, both: &[Signed<Vote>; 2]) -> Result<Finding, Unproven> {
    let [one, other] = by_one_node(cluster, both)?;
    Unproven::unless(one.conflicts_with(other))?;
    let say = |Vote { height, round, phase, header }: &Vote| {
        format!("its {phase:?} at height {height}, round {round} is for {header}").to_lowercase()
    };
    let deed = format!("voted for two different seals at height {}", one.height);
    Ok(Finding::lie(deed, [say(one), say(other)]).between(both[0].incarnation, both[1].incarnation))
}

fn by_one_node<'a, T: Statement>(
    cluster: &Cluster,
    [one, other]: &'a [Signed<T>; 2],
) -> Result<[&'a T; 2], Unproven> {
    one.verify(cluster.rosters())?;
    other.verify(cluster.rosters())?;
    Unproven::unless(one.signer == other.signer)?;
    Ok([&one.body, &other.body])
}
