//! Which nodes there are, and the links between them.

mod generate;
mod gml;
mod graphml;
mod lines;

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};

pub const MAX_NODES: usize = 10_000;
pub const MAX_COST: u32 = 16_777_215;

/// The attributes that GraphML and GML files keep a link's cost in, most specific first.
const COST_NAMES: [&str; 3] = ["cost", "weight", "metric"];

/// An undirected graph without loops or parallel links.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Topology {
    /// `r-N`, ascending. A node's index here is its place in the roster.
    pub names: Vec<String>,
    pub links: Vec<Link>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub a: usize,
    pub b: usize,
    pub cost: u32,
}

impl Topology {
    pub fn read(path: &Path) -> Result<Self> {
        Self::parse(&crate::read_text(path)?)
            .with_context(|| format!("cannot use the topology {}", path.display()))
    }

    /// Reads GraphML, GML or lines of `r-0 r-1 COST`, whichever `text` is.
    ///
    /// Of parallel links the cheapest counts, and a link from a node to itself is ignored.
    pub fn parse(text: &str) -> Result<Self> {
        let text = text.trim_end();
        let draft = match text.trim_start().chars().next() {
            Some('<') => graphml::parse(text)?,
            Some('{' | '[') => bail!("this is JSON; give GraphML, GML or lines of `r-0 r-1 COST`"),
            _ if gml::recognises(text) => gml::parse(text)?,
            _ => lines::parse(text)?,
        };
        draft.finish()
    }

    /// Each node's peers, with the cost of the link.
    pub(crate) fn neighbours(&self) -> Vec<Vec<(usize, u32)>> {
        let mut neighbours = vec![Vec::new(); self.names.len()];
        for &Link { a, b, cost } in &self.links {
            neighbours[a].push((b, cost));
            neighbours[b].push((a, cost));
        }
        neighbours
    }
}

/// A file's nodes and edges, under the file's own names.
#[derive(Default)]
struct Draft {
    nodes: Vec<DraftNode>,
    edges: Vec<DraftEdge>,
}

struct DraftNode {
    line: usize,
    id: String,
    label: Option<String>,
}

struct DraftEdge {
    line: usize,
    source: String,
    target: String,
    cost: Option<String>,
}

impl Draft {
    fn finish(self) -> Result<Topology> {
        let count = self.nodes.len();
        ensure!(count > 0, "it has no nodes; give GraphML, GML or lines of `r-0 r-1 COST`");
        ensure!(count <= MAX_NODES, "it has {count} nodes, and the lab runs {MAX_NODES} at most");
        let numbers = self
            .numbered_by(|node| Some(&node.id))
            .or_else(|| self.numbered_by(|node| node.label.as_ref()))
            .unwrap_or_else(|| (0..).zip(0..count).collect());

        let mut places = HashMap::new();
        for (place, &index) in numbers.values().enumerate() {
            let DraftNode { line, id, .. } = &self.nodes[index];
            let fresh = places.insert(id.as_str(), place).is_none();
            ensure!(fresh, "line {line}: two nodes have the id `{id}`; give each its own");
        }
        let mut cheapest = BTreeMap::new();
        for DraftEdge { line, source, target, cost } in &self.edges {
            let [a, b] = [source, target].map(|id| {
                let place = places.get(id.as_str()).copied();
                place.ok_or_else(|| anyhow!("line {line}: no node has the id `{id}`; declare it"))
            });
            let (a, b) = (a?, b?);
            let cost = cost.as_deref().map_or(Ok(1), |cost| parse_cost(cost, *line))?;
            if a != b {
                let least = cheapest.entry((a.min(b), a.max(b))).or_insert(cost);
                *least = cost.min(*least);
            }
        }
        Ok(Topology {
            names: numbers.keys().map(|number| format!("r-{number}")).collect(),
            links: cheapest.into_iter().map(|((a, b), cost)| Link { a, b, cost }).collect(),
        })
    }

    /// Each node's index by its number, if `name` gives every node its own name like `r-7`.
    fn numbered_by(
        &self,
        name: impl Fn(&DraftNode) -> Option<&String>,
    ) -> Option<BTreeMap<u32, usize>> {
        let numbered = self.nodes.iter().enumerate();
        let numbers: BTreeMap<_, _> = numbered
            .map(|(index, node)| Some((node_number(name(node)?)?, index)))
            .collect::<Option<_>>()?;
        (numbers.len() == self.nodes.len()).then_some(numbers)
    }
}

fn node_number(name: &str) -> Option<u32> {
    name.strip_prefix("r-")?.parse().ok()
}

fn parse_cost(text: &str, line: usize) -> Result<u32> {
    let is_ambiguous = text.trim().len() <= 7 && text.trim().ends_with(".000");
    ensure!(!is_ambiguous, "line {line}: `{text}` may have a thousands point; write digits only");
    match text.trim().parse::<f64>() {
        Ok(cost) if cost.fract() == 0.0 && (1.0..=MAX_COST.into()).contains(&cost) => {
            Ok(cost as u32)
        }
        _ => {
            bail!("line {line}: `{text}` is not a cost; write a whole number from 1 to {MAX_COST}")
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn links(text: &str) -> Vec<(usize, usize, u32)> {
        let topology = Topology::parse(text).unwrap();
        topology.links.iter().map(|link| (link.a, link.b, link.cost)).collect()
    }

    fn error(text: &str) -> String {
        format!("{:#}", Topology::parse(text).unwrap_err())
    }

    #[test]
    fn three_formats_give_one_graph() {
        let graphml = r#"<?xml version="1.0"?>
            <graphml xmlns="http://graphml.graphdrawing.org/xmlns">
              <key id="w" for="edge" attr.name="Weight"><default>1</default></key>
              <graph><node id="x"/><node id="y"/><node id="z"/>
                <edge source="x" target="y"><data key="w">5.0</data></edge>
                <edge source="z" target="y"/></graph></graphml>"#;
        let gml = "Creator \"yEd\"\n# a note\ngraph\n[ node [ id 7 label \"a [b]\" ]
            node [ id 3 label \"a [b]\" graphics [ x -1.5 ] ] node [id 9]
            edge [ source 7 target 3 cost 5 ] edge [ source 3 target 9 ] ]";
        let spreadsheet = "Source;Target;Cost\r\n\"r-0\";\"r-1\";5\r\n;;\r\nR-1; r-2;1\r\n";
        let reordered = "note,cost,to,from\nold link,5,r-1,r-0\n,1,r-2,r-1";
        for text in
            [graphml, gml, spreadsheet, reordered, "# links\nr-0 r-1 5 # slow\n\nr-2\tr-1\n"]
        {
            assert_eq!(links(text), [(0, 1, 5), (1, 2, 1)], "{text}");
        }
    }

    #[test]
    fn free_names_may_have_spaces_and_sums_are_no_links() {
        for text in [
            "New York,Boston,10\nBoston,Salt Lake City,3",
            "\"New York\",Boston,10\nBoston,\"Washington, DC\",3\nTotal,,13",
            "\"New York\" Boston 10\nBoston \"Site #2\" 3",
            "source,target,cost\nCore #1,B,10\nB,Core #2,3",
            "Core #A;B;10 #slow, old\nB;Core # 2;3 # 19\" rack",
            "cost,from,to\n10,Core #1,B\n3,B,Core #2",
            "core#1 b 10 # 10G, old\nb core#2 3#new",
            "source,target,cost\n\"A\nold site\",B,10\nB,\"C\r\n#2\",3",
            "source,target,cost\nA&amp;T\tWest,B,10\nB,C|D,3",
            "Backbone links;;\n;;\nFrom;To;Cost\nNew York;Boston;10\nBoston;Washington, DC;3\n;Sum;13",
        ] {
            assert_eq!(Topology::parse(text).unwrap().names.len(), 3, "{text}");
            assert_eq!(links(text), [(0, 1, 10), (1, 2, 3)], "{text}");
        }
        assert!(error("a,b,1\n```").contains("has no link"));
        assert!(error("a,b,1\nboston,,10").starts_with("line 2: one end of the link is missing"));
        assert!(error("a,b,1\nsaved on monday,,").starts_with("line 2: `saved on monday` has no"));
    }

    #[test]
    fn a_graphml_key_may_describe_itself() {
        let text = |default| {
            format!(
                r#"<graphml><key id="cost" for="edge"><desc>IGP metric</desc>{default}</key><graph>
                <node id="x"/><node id="y"/><edge source="x" target="y"/></graph></graphml>"#
            )
        };
        assert_eq!(links(&text("<default>7</default>")), [(0, 1, 7)]);
        assert_eq!(links(&text("")), [(0, 1, 1)]);
    }

    #[test]
    fn the_cheapest_parallel_link_counts_and_loops_do_not() {
        assert_eq!(links("a b 4\nb a 2\na b 9\nb b 1"), [(0, 1, 2)]);
    }

    #[test]
    fn the_files_own_numbers_are_kept() {
        let topology = Topology::parse("r-40 r-7\nr-7 r-1187\nr-9").unwrap();
        assert_eq!(topology.names, ["r-7", "r-9", "r-40", "r-1187"]);
        assert_eq!(topology.neighbours()[0], [(2, 1), (3, 1)]);
        let labelled = r#"graph [ node [ id 0 label "r-1" ] node [ id 1 label "r-0" ]
            node [ id 2 label "r-2" ] edge [ source 0 target 2 ] ]"#;
        assert_eq!(links(labelled), [(1, 2, 1)]);
    }

    #[test]
    fn mistakes_name_their_line() {
        assert!(error("r-0 r-1\nr-1 r-2 fast").starts_with("line 2: `fast` is not a cost"));
        assert!(error("r-0 r-1 2.5").starts_with("line 1: `2.5` is not a cost"));
        assert!(error("r-0 r-1\nr-1 r2").starts_with("line 2: `r2` is not named like"));
        assert!(error("from,to,cost\na,b\nb,c,4").starts_with("line 2: the cost is empty"));
        assert!(error("a,b,4\nb,c,").starts_with("line 2: the cost is empty"));
        assert!(error("a,b,4\n\"b,c,1\nc,d,2").starts_with("line 2: a quote is never closed"));
        assert!(error("r-0 r-1 2.000").contains("thousands point"));
        assert!(error("r-0,r-1,#N/A").starts_with("line 1: `#n/a` is not a cost"));
        assert!(error("from,to,cost\nr-0,r-1,1,200").starts_with("line 2: there are 4 columns"));
        assert!(error("from,to,latency\nr-0,r-1,9").starts_with("line 2: column 3 has a number"));
        assert!(error("r-0 r-1 1 2").starts_with("line 1: there are 4 columns"));
        assert!(error("graph [\nnode [ id 0 ]\nedge [ source 0 target 1 ] ]").contains("line 3"));
        assert!(error("graph [ node [ id 0 ]").contains("cut short"));
        assert!(error("<graphml><graph>").contains("not well-formed"));
        assert!(error("\n").contains("no nodes"));
    }

    #[test]
    #[ignore = "needs the public data in INQUEST_TEST_DATA"]
    fn public_data_the_topology_zoo_loads() {
        let expected = [
            ("Abilene.graphml", 11, 14),
            ("Geant2012.graphml", 40, 61),
            ("TataNld.gml", 145, 186),
            ("Kdl.graphml", 754, 895),
        ];
        for (name, nodes, links) in expected {
            let path = crate::public_data(&format!("topologies/{name}"));
            let topology = Topology::read(&path).unwrap();
            assert_eq!((topology.names.len(), topology.links.len()), (nodes, links), "{name}");
        }
    }
}
