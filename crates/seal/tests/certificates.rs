//! What an asker and a node accept as a seal.

mod fleet;

use inquest_check::seal::{Excerpt, Row, Seal, Uncertified};
use inquest_log::Head;
use inquest_roster::{
    Format, Hash, Incarnation, NodeId, Rosters, Signature, Signer, Time, decode, encode,
};

type Signatures = Vec<(NodeId, Incarnation, Signature)>;

/// Of 20 nodes, with rows for the even ones.
fn sealed() -> (Rosters, Vec<Signer>, Seal) {
    let rosters = fleet::Fleet::in_format(Format::First, 20, 0, 0).rosters;
    let signer = |node| Signer::new(fleet::key(node), &rosters, node, Incarnation([7; 8]));
    let signers: Vec<_> = (0..20).map(NodeId).map(signer).collect();
    let rows =
        signers.iter().step_by(2).map(|one| Row::new(one.sign(Head::EMPTY), vec![NodeId(1)]));
    let seal = Seal::signed_by(&signers, &rosters, 3, Time(1_000), rows);
    (rosters, signers, seal)
}

#[test]
fn no_byte_of_a_seal_can_change() {
    let (rosters, _, seal) = sealed();
    let bytes = encode(&seal);
    assert_eq!(decode::<Seal>(&bytes).unwrap().certify(&rosters).unwrap().height(), 3);
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 1;
        assert!(
            !decode::<Seal>(&changed).is_ok_and(|seal| seal.certify(&rosters).is_ok()),
            "{index}"
        );
    }
}

#[test]
fn only_a_quorum_of_distinct_notaries_of_this_cluster_certifies() {
    let (rosters, signers, seal) = sealed();
    let refusal = |change: &dyn Fn(&mut Signatures)| {
        let mut seal = seal.clone();
        change(&mut seal.certificate.signatures);
        seal.certify(&rosters).err()
    };
    assert_eq!(refusal(&|all| all.truncate(5)), None);
    assert_eq!(
        refusal(&|all| all.truncate(4)),
        Some(Uncertified::NoQuorum { signed: 4, quorum: 5 })
    );
    assert_eq!(refusal(&|all| all[1] = all[0]), Some(Uncertified::Signers));
    assert!(!rosters.duties().is_notary(signers[19].node));
    assert_eq!(refusal(&|all| all[6].0 = signers[19].node), Some(Uncertified::Signers));

    let mut other = rosters.latest().clone();
    other.timing.seal_ms += 1;
    let other = Rosters::found(&fleet::key(NodeId(0)), other).unwrap();
    assert_eq!(seal.clone().certify(&other).err(), Some(Uncertified::Signature));
}

#[test]
fn an_excerpt_proves_a_row_or_its_absence() {
    let (rosters, _, Seal { header, certificate, table }) = sealed();
    let holds = |node, row_of| {
        let (node, row) = (NodeId(node), table.row(NodeId(row_of)).cloned());
        let (header, certificate) = (header.clone(), certificate.clone());
        Excerpt { header, certificate, node, row, path: table.tree().path(node) }
            .verify(&rosters)
            .is_ok()
    };
    assert!(holds(4, 4) && holds(5, 5) && holds(u16::MAX, 5));
    assert!(!holds(4, 5) && !holds(5, 4) && !holds(4, 6));
}

/// Saved answers hold seals, so this changes only with the format's version.
#[test]
fn the_format_is_pinned() {
    let digest = Hash::of_value("pinned", &sealed().2).to_string();
    assert_eq!(digest, "7afa00df39662187d344931fd4e4054289f08dd521e25ed839397893c659ab00");
}
