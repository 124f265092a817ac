//! The seals that an asker keeps using for questions about the past.
//!
//! Any seal that covers a window gives the same explanation. But each new one has new heads, and the findings
//! and top pages of a log are tied to a head. Under one seal, questions share those.
//!
//! A later seal can still show a liar's batch or acknowledgement, or a change after the window. So a seal must be
//! recent: it covers at least half of the time since the window. But one that has all that checks may read of the
//! window's messages stays in use for longer. Only the search for a later change is then repeated.

use inquest_check::{Answer, Certified, Cluster, NOTES_WITHHELD, Question};
use inquest_roster::Time;
use parking_lot::Mutex;

/// The longest that a seal counts as recent, and that it is kept without a use.
const RECENT_MS: u64 = 60_000;
/// The longest that a seal stays in use, and how many do that are not recent.
const MAX_AGE_MS: u64 = 900_000;
const MAX_OLD: usize = 16;
/// A window that ended less than this before the horizon gets the newest seal, and pins none.
const MIN_MARGIN_MS: u64 = 5_000;

/// Oldest first. A question about the last few seconds needs a young one, and must not take theirs from
/// questions about earlier times.
#[derive(Default)]
pub(crate) struct Pinned(Mutex<Vec<Pin>>);

struct Pin {
    seal: Certified,
    /// The version of the roster that the asker had when it took this seal.
    version: u32,
    /// The time of the newest seal when this one was last chosen.
    used: Time,
}

/// The seals for one question.
pub(crate) struct Chosen {
    pub seal: Certified,
    /// One that covers at least half of the time since the window, if `seal` does not.
    pub recent: Option<Certified>,
}

impl From<Certified> for Chosen {
    fn from(seal: Certified) -> Self {
        Self { seal, recent: None }
    }
}

impl Pinned {
    pub fn choose(&self, newest: &Certified, cluster: &Cluster, question: &Question) -> Chosen {
        let (pins, version, now) = (&mut *self.0.lock(), cluster.roster().version, newest.time());
        let age_ms = |seal: &Certified| now.ms_since(seal.time());
        // A later one than the newest has been lost.
        pins.retain(|Pin { seal, version: then, used }| {
            *then == version
                && seal.time() <= now
                && age_ms(seal) <= MAX_AGE_MS
                && now.ms_since(*used) <= RECENT_MS
                && seal.has_the_losses_of(newest)
        });
        let old = pins.partition_point(|it| age_ms(&it.seal) > RECENT_MS);
        pins.drain(..old.saturating_sub(MAX_OLD));
        let margin_ms = |seal: &Certified| seal.horizon().ms_since(question.scope.to);
        // A later seal can show that a node was cut off in the window.
        let cut_off = |seal: &Certified| Vec::from_iter(seal.cut_off_at(question.scope.to));
        let covers =
            |seal: &Certified| margin_ms(seal) >= MIN_MARGIN_MS && cut_off(seal) == cut_off(newest);
        let is_recent =
            |seal: &Certified| covers(seal) && age_ms(seal) <= RECENT_MS.min(margin_ms(seal));
        if !covers(newest) {
            return newest.clone().into();
        } else if !pins.iter().any(|it| is_recent(&it.seal)) {
            pins.push(Pin { seal: newest.clone(), version, used: now });
        }
        let recent =
            pins.iter().find(|it| is_recent(&it.seal)).expect("one was added").seal.clone();
        let is_about_one = question.subject.about().0.is_some();
        let settled_ms = cluster.read_past_window_ms().saturating_add(MIN_MARGIN_MS);
        let serves = |seal: &Certified| {
            is_recent(seal) || is_about_one && covers(seal) && margin_ms(seal) >= settled_ms
        };
        let pin = pins.iter_mut().find(|it| serves(&it.seal)).expect("the recent one does");
        pin.used = now;
        Chosen { seal: pin.seal.clone(), recent: (!is_recent(&pin.seal)).then_some(recent) }
    }

    /// Lets go of `used` if `newest` may fill a gap of its answer, or has heard from a node that was silent.
    /// Says whether it did.
    pub fn release_for(
        &self,
        answer: &Answer,
        used: &Certified,
        newest: &Certified,
        cluster: &Cluster,
    ) -> bool {
        let unread = answer.missing.iter().map(|gap| &gap.node).chain(&answer.cut_off);
        let mut gaps = unread.filter_map(|name| cluster.roster().find(name).ok());
        // A feed can be behind although its node is not.
        let has_feeds = cluster.latest_program().tables().iter().any(|table| table.is_observed());
        let awaits_feed = has_feeds && answer.missing.iter().any(|gap| gap.retry);
        let has_news = gaps.any(|node| {
            let (then, now) = (used.row(node), newest.row(node));
            let moved = then.zip(now).is_none_or(|(then, now)| {
                then.holders != now.holders
                    || then.lost != now.lost
                    || then.head.incarnation != now.head.incarnation
            });
            then != now && (moved || awaits_feed || used.is_overdue(node))
        });
        let lacks_notes = answer.missing.iter().any(|gap| gap.reason == NOTES_WITHHELD);
        let has_news = has_news || lacks_notes && used.height() < newest.height();
        if has_news {
            self.release(used);
        }
        has_news
    }

    pub fn release(&self, used: &Certified) {
        self.0.lock().retain(|it| it.seal.time() > used.time());
    }
}

#[cfg(test)]
mod late_lies;

#[cfg(test)]
mod tests {
    use inquest_check::answer::Gap;
    use inquest_check::seal::CutOff;
    use inquest_check::{Row, Scope, Seal, Subject};
    use inquest_log::Head;
    use inquest_roster::{Format, Incarnation, NodeId, Signer};

    use super::*;
    use crate::scripted::{found, key};

    /// Asks about a window that ends at 0 under seals of these seconds. Gives those of the chosen seals.
    async fn chosen(is_about_one: bool, seconds: impl IntoIterator<Item = u64>) -> Vec<[u64; 2]> {
        let (rosters, pinned) = (found(Format::LATEST, 1).await.1, Pinned::default());
        let signer = Signer::new(key(0), &rosters, NodeId(0), Incarnation::default());
        let cluster = Cluster::new(rosters.clone()).unwrap();
        let pattern = cluster.latest_program().parse_pattern("link(_)", cluster.roster()).unwrap();
        let subject = match is_about_one {
            true => Subject::WhyNot { node: NodeId(0), pattern },
            false => Subject::Find { pattern },
        };
        let scope = Scope { from: Time(0), to: Time(0), lookback_ms: 0 };
        let question = Question { subject, scope };
        let choose = |second| {
            let newest = Seal::signed_by([&signer], &rosters, second, Time(1_000 * second), []);
            let Chosen { seal, recent } =
                pinned.choose(&newest.certify(&rosters).unwrap(), &cluster, &question);
            [seal.height(), recent.unwrap_or(seal).height()]
        };
        seconds.into_iter().map(choose).collect()
    }

    #[tokio::test]
    async fn a_seal_is_kept_for_long_only_once_it_has_all_of_the_windows_messages() {
        let seconds = [4, 5, 10, 11, 22, 23, 80, 139, 141, 200, 202, 260, 263];
        let recent = [4, 5, 5, 11, 11, 23, 80, 80, 141, 141, 202, 202, 263];
        assert_eq!(chosen(true, seconds).await, recent.map(|it| [it.min(141), it]));
        assert_eq!(chosen(false, seconds).await, recent.map(|it| [it, it]));
    }

    #[tokio::test]
    async fn a_seal_is_let_go_for_one_with_a_new_cut_off_or_the_notes_that_it_lacks() {
        let (rosters, pinned) = (found(Format::LATEST, 1).await.1, Pinned::default());
        let signer = Signer::new(key(0), &rosters, NodeId(0), Incarnation::default());
        let cluster = Cluster::new(rosters.clone()).unwrap();
        let seal = |second: u64, cut_off: &[CutOff]| {
            let row =
                Row { cut_off: cut_off.to_vec(), ..Row::new(signer.sign(Head::EMPTY), Vec::new()) };
            let seal = Seal::signed_by([&signer], &rosters, second, Time(1_000 * second), [row]);
            seal.certify(&rosters).unwrap()
        };
        let scope = Scope { from: Time(1), to: Time(1), lookback_ms: 0 };
        let question = Question { subject: Subject::Members, scope };
        let choose = |newest: &Certified| pinned.choose(newest, &cluster, &question).seal;
        let silent = [CutOff { after: Time(0), until: None }];
        let seals = [seal(15, &[]), seal(16, &[]), seal(18, &silent), seal(19, &silent)];
        assert_eq!(seals.each_ref().map(|it| choose(it).height()), [15, 15, 18, 18]);

        let (node, reason) = ("r-0".to_owned(), NOTES_WITHHELD.to_owned());
        let gap = Gap { node, under: None, reason, on_trigger_path: true, retry: true };
        let answer = Answer { missing: vec![gap], ..Answer::default() };
        assert!(!pinned.release_for(&answer, &seals[2], &seals[2], &cluster));
        assert!(pinned.release_for(&answer, &seals[2], &seals[3], &cluster));
        assert_eq!(choose(&seals[3]).height(), 19);
    }

    #[tokio::test]
    async fn a_seal_is_let_go_once_it_is_unused_or_old() {
        assert_eq!(chosen(true, [100, 161]).await[1], [161, 161]);
        let busy = chosen(true, (100..1_100).step_by(30)).await;
        assert_eq!(busy.iter().filter(|it| it[0] == 100).count(), 31);
    }
}
