//! Changes to the roster. Each is one new version, signed by the root key.

use std::collections::HashMap;
use std::mem::replace;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use inquest_net::{Dir, write_key};
use inquest_roster::{
    Member, NodeId, Operator, PublicKey, Racks, Roster, Rosters, SecretKey, Standing,
};
use inquest_rules::Program;

use super::node_list::{self, Listed};
use super::survey::Survey;
use super::{Outcome, Root, address, name, names, public_key};
use super::{racks, retirements, spread};
use crate::exit;

const DAY_MS: u64 = 86_400_000;

#[derive(clap::Subcommand)]
pub enum Edit {
    /// List a new node
    Add {
        #[arg(value_parser = name)]
        name: String,
        /// HOST:PORT
        #[arg(value_parser = address)]
        address: String,
        #[command(flatten)]
        key: NewKey,
        /// Its rack or site
        #[arg(long, value_parser = node_list::rack)]
        rack: Option<String>,
    },
    /// Add and move many nodes, and name their racks, in one version
    Apply {
        /// Lines of `NAME HOST:PORT [PUBLIC_KEY] [rack=RACK]`, as for `roster init`
        #[arg(value_name = "NODES_FILE")]
        file: PathBuf,
        /// Retire every active node that the file does not list
        // Takes a rack out in one step. Off because a retirement is for good, and a file may be cut
        // short. Turn it on when the file is the whole fleet (journal/decisions/a-roster-change-moves-little.md).
        #[arg(long)]
        retire_others: bool,
    },
    /// Take a node out for good. Its past stays answerable
    #[command(alias = "remove")]
    Retire { name: String },
    /// Give a node another address
    Move {
        name: String,
        /// HOST:PORT
        #[arg(value_parser = address)]
        address: String,
        /// Its rack or site [default: the one that it has]
        #[arg(long, value_parser = node_list::rack)]
        rack: Option<String>,
    },
    /// Give a node another key. It stops, to be started again with that key
    Rotate {
        name: String,
        #[command(flatten)]
        key: NewKey,
    },
    /// Throw a node out: its peers retract what it told them
    Quarantine { name: String },
    /// Let a rebuilt machine back in, under a new key
    Readmit {
        name: String,
        #[command(flatten)]
        key: NewKey,
    },
    /// Change the rules. They may add tables, and must keep the earlier ones
    Rules { file: PathBuf },
    /// Change how far back questions reach. Nodes soon delete what is no longer needed
    Retention {
        #[arg(value_parser = clap::value_parser!(u64).range(1..=36_500))]
        days: u64,
        /// Shorten it without asking
        // Lets a script shorten it. Off because the history that it cuts off is deleted for good.
        #[arg(long)]
        yes: bool,
    },
    /// Change how long a node keeps what a silent peer told it [at first: 6]
    Hold {
        #[arg(value_parser = clap::value_parser!(u64).range(3..=600))]
        seconds: u64,
    },
    /// Let a key ask questions, or change what it may do
    Allow {
        #[arg(value_parser = name)]
        name: String,
        #[arg(value_parser = public_key)]
        key: PublicKey,
        /// Let it give inputs too
        // Lets the key change inputs and accept a loss. Off so that a leaked key can only read.
        // Turn it on for those who operate the fleet.
        #[arg(long)]
        write: bool,
    },
    /// Take an operator off the roster
    Revoke { name: String },
}

#[derive(clap::Args)]
pub struct NewKey {
    /// The public key, from `inquest keygen` on that machine [default: make DIR/keys/NAME.key]
    #[arg(long, value_parser = public_key)]
    key: Option<PublicKey>,
}

/// The next version while it is being made.
struct Draft {
    roster: Roster,
    racks: Racks,
    /// New secret keys of nodes, to be saved once the version is known to be valid.
    made: Vec<(String, SecretKey)>,
}

impl Edit {
    /// Pulls first, so that the new version continues the cluster's chain and not a stale copy.
    pub async fn run(self, dir: &Dir) -> Result<Outcome> {
        let root = Root::take(dir)?;
        let mut survey = Survey::take(dir).await?;
        let base = &survey.rosters;

        let (roster, racks) = (base.latest().clone(), base.racks().clone());
        let mut draft = Draft { roster, racks, made: Vec::new() };
        self.apply(&mut draft)?;
        racks::complete(&mut draft.racks, &draft.roster, Some(base))?;
        ensure!(
            (&draft.roster, &draft.racks) != (base.latest(), base.racks()),
            "that changes nothing; `roster push` sends it again"
        );
        draft.roster.version += 1;
        check(&draft.roster, base, dir.operator_key()?.public())?;
        let mut earlier = String::new();
        while let Some(part) =
            retirements::first_part(&survey, &root.key, &draft.roster, &draft.racks).await?
        {
            let (roster, racks) =
                (retirements::without(&survey.rosters, &part), survey.rosters.racks().clone());
            let done =
                format!("version {} has retired {}\n", roster.version, names(&roster, &part));
            let published =
                Draft { roster, racks, made: Vec::new() }.publish(dir, &root, survey).await;
            published.map_err(|error| anyhow!("{earlier}{error:#}"))?;
            earlier += &done;
            survey = Survey::take(dir).await?;
            ensure!(
                survey.rosters.latest().version == draft.roster.version,
                "{earlier}the roster was changed from elsewhere meanwhile; run this again"
            );
            draft.roster.version += 1;
        }
        match draft.publish(dir, &root, survey).await {
            Ok((text, value)) => Ok((earlier + &text, value)),
            Err(error) if earlier.is_empty() => Err(error),
            Err(error) => bail!("{earlier}{error:#}"),
        }
    }

    fn apply(self, draft: &mut Draft) -> Result<()> {
        match self {
            Self::Add { name, address, key: NewKey { key }, rack } => {
                ensure!(
                    draft.roster.find(&name).is_err(),
                    "{name} is listed; names are not reused"
                );
                draft.add(Listed { name, address, key, rack })?;
            }
            Self::Apply { file, retire_others } => {
                draft.apply(node_list::read(&file)?, retire_others)?
            }
            Self::Retire { name } => draft.member(&name)?.standing = Standing::Retired,
            Self::Move { name, address, rack } => {
                draft.member(&name)?.address = address;
                let node = draft.roster.find(&name)?;
                draft.racks.extend(rack.map(|rack| (node, rack)));
            }
            Self::Rotate { name, key } => draft.member(&name)?.key = draft.key_for(&name, key),
            Self::Quarantine { name } => draft.member(&name)?.standing = Standing::Quarantined,
            Self::Readmit { name, key } => {
                let key = draft.key_for(&name, key);
                let member = draft.member(&name)?;
                ensure!(member.standing != Standing::Active, "{name} is not in quarantine");
                ensure!(member.key != key, "whoever had {name} still has that key; make a new one");
                (member.key, member.standing) = (key, Standing::Active);
            }
            Self::Rules { file } => {
                let (text, program) = super::rules(&file)?;
                if let Err(why) =
                    program.check_upgrade_from(&Program::parse(&draft.roster.program)?)
                {
                    bail!("{} cannot replace the present rules: {why}", file.display());
                }
                draft.roster.program = text;
            }
            Self::Retention { days, yes } => {
                let before = replace(&mut draft.roster.timing.retention_ms, days * DAY_MS);
                if days * DAY_MS < before && !yes {
                    let before = before.div_ceil(DAY_MS);
                    exit::complain(&format!(
                        "This shortens the retention from {before} days to {days}. Within ten \
                         minutes, every node deletes the older history, for good."
                    ));
                    exit::confirm_signing("this change")?;
                }
            }
            Self::Hold { seconds } => draft.roster.timing.hold_ms = seconds * 1_000,
            Self::Allow { name, key, write } => {
                let operators = &mut draft.roster.operators;
                let allowed = Operator { name, key, may_write: write };
                match operators.iter_mut().find(|listed| listed.name == allowed.name) {
                    Some(listed) => *listed = allowed,
                    None => operators.push(allowed),
                }
            }
            Self::Revoke { name } => {
                let operators = &mut draft.roster.operators;
                let names: Vec<_> = operators.iter().map(|listed| listed.name.as_str()).collect();
                let Some(place) = names.iter().position(|&listed| listed == name) else {
                    bail!("there is no operator `{name}`; the roster has {}", names.join(", "));
                };
                operators.remove(place);
            }
        }
        Ok(())
    }
}

impl Draft {
    async fn publish(self, dir: &Dir, root: &Root, survey: Survey) -> Result<Outcome> {
        let base = &survey.rosters;
        ensure!(
            retirements::keeps_quorum(base, &self.roster),
            "the present notaries must seal this change, and too few could; add a node first, until \
             there are four"
        );
        let log_ends = survey.log_ends(&self.roster).await;
        ensure!(
            log_ends.is_empty() || !survey.has_missed_a_row().await,
            "the last recovery has missed writes that were confirmed while it ran, and this change could \
             lose them; run `inquest recover` again first"
        );
        let format = base.next_format();
        let next = base.extended_placing(format, &root.key, self.roster, log_ends, &self.racks)?;

        let mut notes = String::new();
        let lacks_end = |&node: &_| {
            base.latest().member(node).is_some()
                && next.return_without_end(node, base.latest().version).is_some()
        };
        for node in next.latest().active().filter(lacks_end) {
            notes += &format!(
                "\nno seal shows for certain where the log of {} ended, so answers about its \
                 quarantine can have a gap",
                next.latest().name(node)
            );
        }
        let keep = || {
            for (name, key) in &self.made {
                notes +=
                    &format!("\nthe new key of {name} is {}", save_key(dir, name, key)?.display());
            }
            Ok(dir.keep_rosters(&next)?)
        };
        let (text, value) = spread::publish(survey, &next, keep).await?;
        Ok((text + &notes, value))
    }

    fn add(&mut self, Listed { name, address, key, rack }: Listed) -> Result<()> {
        let node = u16::try_from(self.roster.nodes.len()).context("too many nodes")?;
        let key = self.key_for(&name, NewKey { key });
        self.racks.extend(rack.map(|rack| (NodeId(node), rack)));
        self.roster.nodes.push(Member { name, key, address, standing: Standing::Active });
        Ok(())
    }

    fn apply(&mut self, list: Vec<Listed>, retires_others: bool) -> Result<()> {
        let mut unlisted: HashMap<_, _> =
            self.roster.members().map(|(node, it)| (it.name.clone(), node)).collect();
        for listed in list {
            let Some(node) = unlisted.remove(&listed.name) else {
                self.add(listed)?;
                continue;
            };
            let Listed { name, address, key, rack } = listed;
            let member = self.member(&name)?;
            ensure!(
                key.is_none_or(|key| key == member.key),
                "the roster has another key for {name}; to change that, use `inquest roster rotate`"
            );
            member.address = address;
            self.racks.extend(rack.map(|rack| (node, rack)));
        }
        for node in unlisted.into_values() {
            if retires_others && self.roster.is_active(node) {
                self.roster.nodes[node.index()].standing = Standing::Retired;
            }
        }
        Ok(())
    }

    fn member(&mut self, name: &str) -> Result<&mut Member> {
        let node = self.roster.find(name)?;
        let member = &mut self.roster.nodes[node.index()];
        ensure!(member.standing != Standing::Retired, "{name} is retired; add it under a new name");
        Ok(member)
    }

    fn key_for(&mut self, name: &str, given: NewKey) -> PublicKey {
        given.key.unwrap_or_else(|| {
            let key = SecretKey::generate();
            self.made.push((name.to_owned(), key.clone()));
            key.public()
        })
    }
}

/// Refuses versions that are valid but would lock somebody out, or let an old key back in.
fn check(next: &Roster, base: &Rosters, operator: PublicKey) -> Result<()> {
    ensure!(
        next.operators.iter().any(|listed| listed.key == operator),
        "this folder's operator.key would be off the roster, and could not push it; allow another \
         key first, and make this change with that one"
    );
    let mut addresses = HashMap::new();
    for (_, member) in next.members().filter(|&(node, _)| next.is_active(node)) {
        if let Some(other) = addresses.insert(&member.address, &member.name) {
            bail!("{other} and {} would both be at {}", member.name, member.address);
        }
    }
    let last = base.latest();
    let nodes = || base.versions().flat_map(|it| it.nodes.iter()).map(|it| (it.key, &it.name));
    let operators = || base.versions().flat_map(|it| &it.operators).map(|it| (it.key, &it.name));
    let of_nodes = next
        .members()
        .filter(|(node, new)| last.member(*node).is_none_or(|old| old.key != new.key))
        .filter_map(|(_, new)| nodes().chain(operators()).find(|(key, _)| *key == new.key));
    let of_operators = next
        .operators
        .iter()
        .filter(|new| !last.operators.contains(new))
        .filter_map(|new| nodes().find(|(key, _)| *key == new.key));
    if let Some((_, holder)) = of_nodes.chain(of_operators).next() {
        bail!("{holder} has had that key; make a new one with `inquest keygen`");
    }
    Ok(())
}

/// An earlier key is moved aside, not destroyed.
fn save_key(dir: &Dir, name: &str, key: &SecretKey) -> Result<PathBuf> {
    let path = dir.key_path(name);
    if path.exists() {
        let aside = (0..).map(|number| path.with_extension(format!("key.old{number}")));
        let aside = aside.into_iter().find(|aside| !aside.exists()).context("no free name")?;
        std::fs::rename(&path, aside).with_context(|| path.display().to_string())?;
    }
    write_key(&path, key)?;
    Ok(path)
}
