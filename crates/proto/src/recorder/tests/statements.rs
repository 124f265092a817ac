//! Second statements that conflict with a log or with each other, and ones that only seem to.

use inquest_check::seal::{Phase, Vote};
use inquest_check::{Claim, Damaged, Evidence, FaultKind, Served, View};
use inquest_log::{Batch, Commitment, Cursor, Head, Message, Span};
use inquest_roster::{Hash, Incarnation, NodeId, Signer};

use super::wire::{Wire, key, originations};

/// Runs `test` on r-0's log, with its signer and a batch that it really sent.
fn with_sender(test: impl FnOnce(&View, &Signer, Batch)) {
    let mut wire = Wire::line(2, 0);
    wire.write(0, originations(0..2), true);
    wire.write(1, originations(2..3), true);
    wire.run(2_500);
    let sent = wire.view(1, |view| {
        let batches = (0..view.head.body.end).filter_map(|at| view.batch(at).unwrap());
        batches.map(|(batch, _)| batch).find(|batch| batch.messages.len() == 2).unwrap()
    });
    wire.view(0, |view| {
        let signer = Signer::new(key(0), view.cluster.rosters(), NodeId(0), view.head.incarnation);
        test(view, &signer, Batch::clone(&sent));
    });
}

fn kind(view: &View, evidence: Evidence) -> Option<FaultKind> {
    evidence.verify(view.cluster).ok().map(|fault| fault.kind)
}

#[test]
fn a_false_commitment_is_a_lie_only_in_the_incarnation_of_the_log() {
    with_sender(|view, signer, sent| {
        let (true_one, span) = (sent.commitment.body, sent.commitment.body.sent.unwrap());
        let restarted = Signer { incarnation: Incarnation([9; 8]), ..signer.clone() };
        let impostor = Signer { key: key(1), ..signer.clone() };
        for (signer, expected) in [
            (signer, Some(FaultKind::Lied)),
            (&restarted, Some(FaultKind::LostData)),
            (&impostor, None),
        ] {
            let (mut batch, position) = (sent.clone(), sent.messages[1].sent_at);
            batch.messages.pop();
            let hash = Message::hash_all(&batch.messages);
            let sent = Some(Span { count: 1, hash, ..span });
            batch.commitment = signer.sign(Commitment { sent, ..true_one });
            let received = Some(Cursor { session: 0, until: 999 });
            let claims = [
                Claim::SentOtherwise { batch: Box::new(batch), position },
                Claim::FalseAck {
                    commitment: signer.sign(Commitment { received, ..true_one }).into(),
                },
                Claim::Unreached {
                    commitment: signer.sign(Commitment { position: 999, ..true_one }).into(),
                },
            ];
            for claim in claims {
                let evidence = Evidence::prove_in(view, claim.clone()).unwrap();
                assert_eq!(evidence.and_then(|it| kind(view, it)), expected, "{claim:?}");
            }
        }
    });
}

#[test]
fn two_heads_are_a_lie_only_within_one_incarnation() {
    with_sender(|view, signer, _| {
        let past = view.log.head_at(2).unwrap();
        let rival = Head { root: Hash([1; 32]), ..past };
        let restarted = Signer { incarnation: Incarnation([9; 8]), ..signer.clone() };
        for (other, expected) in [
            (signer.sign(rival), Some(FaultKind::Lied)),
            (signer.sign(past), None),
            (restarted.sign(rival), Some(FaultKind::LostData)),
            (restarted.sign(past), None),
            (restarted.sign(Head { blocks: 3, ..rival }), None),
        ] {
            let pair = Evidence::TwoHeads(Box::new([signer.sign(past), other]));
            assert_eq!(kind(view, pair), expected);
        }
    });
}

#[test]
fn a_span_that_is_cut_anew_is_no_contradiction() {
    with_sender(|view, signer, sent| {
        let span = sent.commitment.body.sent.unwrap();
        for (until, expected) in [(span.until, Some(FaultKind::Lied)), (span.until - 1, None)] {
            let other = Some(Span { until, hash: Hash([1; 32]), ..span });
            let other = signer.sign(Commitment { sent: other, ..sent.commitment.body });
            let pair = Evidence::TwoCommitments(Box::new([sent.commitment.clone(), other]));
            assert_eq!(kind(view, pair), expected);
        }
    });
}

#[test]
fn votes_conflict_only_in_one_round_of_one_notary() {
    with_sender(|view, signer, _| {
        let vote = Vote { height: 3, round: 0, phase: Phase::Prevote, header: Hash([1; 32]) };
        let twin = Vote { header: Hash([2; 32]), ..vote };
        let colleague = Signer { key: key(1), node: NodeId(1), ..signer.clone() };
        for (other, expected) in [
            (signer.sign(twin), Some(FaultKind::Lied)),
            (signer.sign(Vote { round: 1, ..twin }), None),
            (colleague.sign(twin), None),
        ] {
            assert_eq!(
                kind(view, Evidence::TwoVotes(Box::new([signer.sign(vote), other]))),
                expected
            );
        }
    });
}

#[test]
fn only_an_owner_answers_for_what_it_serves() {
    with_sender(|view, owner, _| {
        let witness = Signer { key: key(1), node: NodeId(1), ..owner.clone() };
        let root = view.head.body.root_page().unwrap();
        let page = view.pages.page(&root).unwrap().refs()[0];
        for (signer, hash, expected) in [
            (owner, Hash([1; 32]), Some(FaultKind::Lied)),
            (owner, page.hash, None),
            (&witness, Hash([1; 32]), None),
        ] {
            let listed = [(page.id, hash)];
            let served = signer.sign(Served::of(view.head.body.root, &listed));
            let evidence = Evidence::false_reply(view.head, &served, &listed, view.pages, &page);
            assert_eq!(kind(view, evidence.unwrap()), expected);
        }
        let damaged = Damaged { owner: NodeId(0), page };
        assert_eq!(kind(view, Evidence::Damage(owner.sign(damaged))), Some(FaultKind::LostData));
        assert_eq!(kind(view, Evidence::Damage(witness.sign(damaged))), None);
    });
}
