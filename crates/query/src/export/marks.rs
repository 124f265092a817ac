//! What an answer says of a vertex beside its status. Both formats show the same marks.

use foldhash::{HashMap, HashSet};
use inquest_check::FaultKind;
use inquest_check::answer::{Answer, Basis, Vertex};
use jiff::tz::TimeZone;

use crate::screen::Screen;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Mark {
    RootCause,
    Lead,
    Untested,
    /// Its link to its trigger is.
    Guess,
    Possible,
    Unexplained,
    Unseen,
    Tainted,
    StillLost,
    /// Its node is a proven one, whether or not this step is false.
    Liar,
}

pub(super) struct Marks<'a> {
    listed: HashMap<&'a str, Vec<Mark>>,
    liars: HashSet<&'a str>,
}

impl Mark {
    pub fn words(self) -> &'static str {
        match self {
            Self::RootCause => "ROOT CAUSE",
            Self::Lead => "LEAD",
            Self::Untested => "UNTESTED",
            Self::Guess => "GUESS",
            Self::Possible => "POSSIBLE",
            Self::Unexplained => "UNEXPLAINED",
            Self::Unseen => "UNSEEN",
            Self::Tainted => "TAINTED",
            Self::StillLost => "STILL LOST",
            Self::Liar => "LIAR",
        }
    }

    /// Whether a reader should not rely on the vertex, even if it is verified.
    pub fn is_caveat(self) -> bool {
        !matches!(self, Self::RootCause | Self::StillLost)
    }
}

impl<'a> Marks<'a> {
    pub fn new(answer: &'a Answer) -> Self {
        let mut listed = HashMap::<_, Vec<_>>::default();
        for (ids, mark) in [
            (&answer.root_causes[..], Mark::RootCause),
            (answer.leads.as_deref().unwrap_or_default(), Mark::Lead),
            (answer.tainted.as_deref().unwrap_or_default(), Mark::Tainted),
            (&answer.lost, Mark::StillLost),
        ] {
            ids.iter().for_each(|id| listed.entry(id.as_str()).or_default().push(mark));
        }
        let faults = answer.faults.iter().chain(answer.known_liars.iter().flatten());
        let liars = faults.filter(|it| it.kind == FaultKind::Lied).map(|it| it.node.as_str());
        Self { listed, liars: liars.collect() }
    }

    pub fn of(&self, vertex: &Vertex) -> Vec<Mark> {
        let basis = vertex.observed.as_ref().and_then(|it| it.basis);
        let own = [
            (vertex.is_untested(), Mark::Untested),
            (vertex.observed.as_ref().is_some_and(|it| it.guessed), Mark::Guess),
            (basis == Some(Basis::Possible), Mark::Possible),
            (basis == Some(Basis::Unexplained), Mark::Unexplained),
            (basis == Some(Basis::Unprompted), Mark::Unseen),
            (self.liars.contains(vertex.node.as_str()), Mark::Liar),
        ];
        let own = own.into_iter().filter_map(|(applies, mark)| applies.then_some(mark));
        self.listed.get(vertex.id.as_str()).into_iter().flatten().copied().chain(own).collect()
    }
}

/// The lines of the command's screen, so that an export has each caveat and cure that this has.
pub(super) fn verdict(answer: &Answer) -> Vec<String> {
    let lines = Screen::new(answer, TimeZone::UTC).lines().into_iter().filter(|it| !it.folded);
    lines.map(|line| format!("{} {}", line.label, line.text).trim().to_owned()).collect()
}
