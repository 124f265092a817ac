//! How one node is set up.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail};
use inquest_net::Dir;
use toml::de::{DeTable, DeValue};

/// The longest path that a Unix socket can have on every system.
const MAX_SOCKET_PATH_BYTES: usize = 103;
/// Four times the default. A state may double between two snapshots, which measure it.
const MAX_STATE_MIB: usize = 768;

/// Each setting, with a value of the right form.
const SETTINGS: [(&str, &str); 8] = [
    ("name", "r-0"),
    ("roster", "/etc/inquest/roster.json"),
    ("key", "/etc/inquest/node.key"),
    ("data", "/var/lib/inquest"),
    ("listen", "0.0.0.0:7400"),
    ("socket", "/run/inquest/app.sock"),
    ("metrics", "127.0.0.1:9400"),
    ("state_limit", "512 MiB"),
];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Config {
    /// The node's name in the roster.
    pub name: String,
    pub roster: PathBuf,
    pub key: PathBuf,
    pub data: PathBuf,
    /// Where to listen, if not at the roster's address.
    pub listen: Option<SocketAddr>,
    /// The Unix socket of the application stream.
    // Lets a local program give inputs and watch tables. Off unless the file sets it, because
    // whoever can open it can write. Set it on nodes that run an application. The gain was not
    // measured, and it has no journal entry.
    pub socket: Option<PathBuf>,
    /// Where to serve `/metrics` and `/ready`.
    // Feeds alerts and readiness checks. Off unless the file sets it, because it has no
    // authentication. Set it in production, on a private address. The gain was not measured, and it
    // has no journal entry.
    pub metrics: Option<SocketAddr>,
    /// The most that the live tuples may come to, in bytes.
    // Lets a router hold more than 24 million tuples. Its snapshots then keep it overdue for longer.
    // Raise it when `inquest_state_percent` nears 87. journal/decisions/a-passive-tap.md has the figures.
    pub state_limit: Option<usize>,
}

impl Config {
    /// The node `name` with its files where `dir` lays them out, and no metrics.
    pub fn in_dir(dir: &Dir, name: &str) -> Self {
        Self {
            name: name.to_owned(),
            roster: dir.roster_path(),
            key: dir.key_path(name),
            data: dir.data_path(name),
            listen: None,
            socket: Some(dir.socket_path(name))
                .filter(|path| path.as_os_str().len() <= MAX_SOCKET_PATH_BYTES),
            metrics: None,
            state_limit: None,
        }
    }

    /// Reads a TOML file. Relative paths in it start from the file's folder.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = inquest_net::read_text(path)
            .with_context(|| format!("cannot read the config {}", path.display()))?;
        Self::parse(&text, path.parent().unwrap_or(path))
            .map_err(|error| anyhow!("{}: {error:#}", path.display()))
    }

    fn parse(text: &str, folder: &Path) -> anyhow::Result<Self> {
        let text = text.trim_start_matches('\u{feff}');
        let settings = Settings::parse(text)?;
        let path = |name| settings.required(name).map(|path| folder.join(path));
        let socket = settings.optional("socket").map(|_| path("socket")).transpose()?;
        if socket.as_ref().is_some_and(|path| path.as_os_str().len() > MAX_SOCKET_PATH_BYTES) {
            bail!("`socket` is over {MAX_SOCKET_PATH_BYTES} bytes long; {}", example("socket"));
        }
        Ok(Self {
            name: settings.required("name")?.to_owned(),
            roster: path("roster")?,
            key: path("key")?,
            data: path("data")?,
            listen: settings.address("listen")?,
            socket,
            metrics: settings.address("metrics")?,
            state_limit: settings.size("state_limit")?,
        })
    }
}

/// Each setting's name, line and value.
struct Settings(Vec<(String, usize, String)>);

impl Settings {
    fn parse(text: &str) -> anyhow::Result<Self> {
        let line_at = |offset| text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
        let table = DeTable::parse(text).map_err(|error| {
            if let Some(space) = inquest_net::special_space(text) {
                return anyhow!(space);
            }
            let line = line_at(error.span().map_or(0, |span| span.start));
            let problem = error.message().trim_end();
            anyhow!("line {line}: {problem}; each setting is given once, as in name = \"r-0\"")
        })?;
        let settings = table.get_ref().iter().map(|(key, value)| {
            let (name, line) = (key.get_ref().as_ref(), line_at(key.span().start));
            let known = SETTINGS.iter().any(|&(known, _)| known == name);
            match value.get_ref() {
                DeValue::Table(_) => {
                    bail!("line {line}: the config has no sections; remove `{name}`")
                }
                _ if !known => {
                    bail!("line {line}: there is no setting `{name}`; {}", nearest(name))
                }
                DeValue::String(value) if !value.trim().is_empty() => {
                    Ok((name.to_owned(), line, value.to_string()))
                }
                _ => bail!("line {line}: `{name}` takes some text in quotes; {}", example(name)),
            }
        });
        settings.collect::<Result<_, _>>().map(Self)
    }

    fn optional(&self, name: &str) -> Option<(usize, &str)> {
        let (_, line, value) = self.0.iter().find(|(given, ..)| given == name)?;
        Some((*line, value))
    }

    fn required(&self, name: &str) -> anyhow::Result<&str> {
        let found = self.optional(name).map(|(_, value)| value);
        found.ok_or_else(|| anyhow!("`{name}` is missing; {}", example(name)))
    }

    fn size(&self, name: &str) -> anyhow::Result<Option<usize>> {
        let parsed = self.optional(name).map(|(line, value)| {
            let mib = value.strip_suffix("MiB").and_then(|number| number.trim().parse().ok());
            let bytes =
                mib.filter(|mib| (1..=MAX_STATE_MIB).contains(mib)).map(|mib: usize| mib << 20);
            bytes.ok_or_else(|| {
                anyhow!("line {line}: `{name}` is from 1 to {MAX_STATE_MIB} MiB; {}", example(name))
            })
        });
        parsed.transpose()
    }

    fn address(&self, name: &str) -> anyhow::Result<Option<SocketAddr>> {
        let parsed = self.optional(name).map(|(line, value)| {
            value.parse().map_err(|_| {
                anyhow!("line {line}: `{value}` is not an IP address and port; {}", example(name))
            })
        });
        parsed.transpose()
    }
}

fn example(name: &str) -> String {
    let found = SETTINGS.iter().find(|&&(known, _)| known == name);
    format!("for example, {name} = \"{}\"", found.map_or("", |(_, value)| value))
}

fn nearest(name: &str) -> String {
    let (names, name) = (SETTINGS.map(|(known, _)| known), name.to_lowercase());
    let close = |known: &&&str| name.contains(**known) || strsim::osa_distance(&name, known) <= 2;
    match names.iter().filter(close).min_by_key(|known| strsim::osa_distance(&name, known)) {
        Some(known) => format!("did you mean `{known}`?"),
        None => format!("the settings are {}", names.join(", ")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOOD: &str = "name = 'r-1'\nroster = 'roster.json'\nkey = '/k'\ndata = 'd'\n";

    #[test]
    fn relative_paths_start_at_the_file() {
        let text = format!("\u{feff}{GOOD}listen = '[::]:7400'\n").replace('\n', "\r\n");
        let config = Config::parse(&text, Path::new("/etc")).unwrap();
        assert_eq!((config.roster, config.key), ("/etc/roster.json".into(), "/k".into()));
        assert_eq!((config.listen.unwrap().port(), config.socket), (7400, None));
    }

    #[test]
    fn each_mistake_names_its_cause_and_a_fix() {
        let cases = [
            (
                format!("{GOOD}metrcs = 'x'"),
                "line 5: there is no setting `metrcs`; did you mean `metrics`?",
            ),
            (GOOD.replace("data", "data_dir"), "did you mean `data`?"),
            (format!("{GOOD}verbose = true"), "the settings are name, roster,"),
            (format!("{GOOD}listen = 7400"), "takes some text in quotes; for example, listen ="),
            (format!("{GOOD}listen = 'here'"), "line 5: `here` is not an IP address and port"),
            (format!("[node]\n{GOOD}"), "line 1: the config has no sections"),
            (GOOD.replace("'r-1'", "r-1"), "line 1: "),
            (format!("{GOOD}name = 'r-2'"), "line 5: duplicate key"),
            (GOOD.replace("'d'", "''"), "line 4: `data` takes some text"),
            (GOOD.replace("key ", "key\u{a0}"), "line 3 has the special space U+00A0"),
            (String::new(), "`name` is missing; for example, name = \"r-0\""),
        ];
        for (text, expected) in cases {
            let message = Config::parse(&text, Path::new("")).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
