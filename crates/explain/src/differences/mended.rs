//! A link whose reset began a burst, and that came back before the burst was over. In trials, the two cancel out.

use inquest_log::Entry;
use inquest_lookups::{Period, TrailFinding, TrailQuery};

use super::Causes;
use super::past::Ends;
use super::trial::Tested;
use crate::graph::Graph;
use crate::trails::Trail;

impl Graph<'_> {
    /// The link whose reset is the end of a trail.
    pub(super) fn link_reset_by(&self, trail: &[usize]) -> Option<Ends> {
        let &cause = trail.last()?;
        let Entry::Reset { peer, .. } = self.step_at(cause)?.record.entry else { return None };
        Some((self.vertices[cause].id.node(), peer))
    }

    /// The link on which a vertex opens a session.
    pub(super) fn link_opened_by(&self, at: usize) -> Option<Ends> {
        let Entry::Open { peer } = self.step_at(at)?.record.entry else { return None };
        Some((peer, self.vertices[at].id.node()))
    }

    /// The link of a send that no new session has set off.
    pub(super) fn link_of_news(&self, at: usize) -> Option<Ends> {
        let sent = &self.step_at(at)?.record.entry.event()?.tuple;
        let is_news = self.link_opened_by(self.vertices[at].trigger?).is_none();
        (sent.is_outgoing() && is_news).then(|| (sent.peer(), self.vertices[at].id.node()))
    }

    /// For a burst that ended as it began. If the message that ended it was news, its trail does not lead to the
    /// link's return. That is a cause all the same, and has mattered if the reset has.
    pub(super) fn add_return_of_link(&mut self, causes: &mut Causes, ends: &[usize]) -> Option<()> {
        let &[last, first] = ends else { return None };
        let trails = [last, first].map(|end| self.trails_of(end));
        let (link, reset) = (self.link_reset_by(&trails[1])?, *trails[1].last()?);
        trails[0].iter().find(|&&at| self.link_of_news(at) == Some(link))?;
        let [since, until] = [reset, last].map(|at| Some(self.step_at(at)?.record.time));
        let query = TrailQuery::Reopened(Period { since: since?, until: until? });
        let TrailFinding::Reopened(sessions) = self.trail_query(link.0, query, Some(last))? else {
            return None;
        };
        let &opening = sessions.iter().find(|it| it.0 == link.1)?;
        let is_sound = trails.iter().all(|it| self.first_doubt(it).is_none());
        let (time, scope) = (self.time_of_opening(opening, link.0, last)?, self.question.scope);
        // A reset that was mended before the window opened is no cause of it, and nor is its mending.
        (is_sound && Some(time) >= since && (scope.is_instant() || time >= scope.from))
            .then_some(())?;
        self.add_cause(causes, vec![(opening, &[])], last, true, true);
        self.note_leap(last, opening, true);
        self.trails.tests.allowed.push((self.place_of(reset)?, opening));
        Some(())
    }

    /// For a burst that ended with another value: the return of that link, if it only set off the last change, and
    /// other causes give that value over a link that was never down.
    pub(super) fn idle_return(&self, trails: &[Trail], tested: &Tested) -> Option<usize> {
        let [last, first] = trails else { return None };
        let (link, &cause) = self.link_reset_by(first).zip(last.last())?;
        let do_others_suffice =
            !(tested.passed.is_empty() || tested.falls_short || tested.has_pins);
        (do_others_suffice
            && self.link_opened_by(cause) == Some(link)
            && self.first_doubt(last).is_none())
        .then_some(cause)
    }
}
