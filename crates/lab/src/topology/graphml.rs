//! GraphML, as the Topology Zoo, NetworkX, igraph and yEd write it.

use anyhow::{Context, Result, ensure};
use roxmltree::{Document, Node, ParsingOptions};

use super::{COST_NAMES, Draft, DraftEdge, DraftNode};

pub(super) fn parse(text: &str) -> Result<Draft> {
    let xml = text.trim_start();
    let skipped = text[..text.len() - xml.len()].matches('\n').count();
    let options = ParsingOptions { allow_dtd: true, ..ParsingOptions::default() };
    let document =
        Document::parse_with_options(xml, options).context("its XML is not well-formed")?;
    let root = document.root_element().tag_name().name();
    ensure!(root == "graphml", "this XML starts with <{root}>; export the graph as GraphML");

    let labels = Attribute::find(&document, "node", &["label", "name"]);
    let costs = Attribute::find(&document, "edge", &COST_NAMES);
    let line_ends: Vec<_> = xml.match_indices('\n').map(|(offset, _)| offset).collect();
    let mut draft = Draft::default();
    for element in document.descendants() {
        let line = skipped + 1 + line_ends.partition_point(|&end| end < element.range().start);
        let tag = element.tag_name().name();
        let required = |name| {
            let value = element.attribute(name).map(str::to_owned);
            value.with_context(|| format!("line {line}: this <{tag}> needs `{name}=\"...\"`"))
        };
        match tag {
            "node" => {
                draft.nodes.push(DraftNode { line, id: required("id")?, label: labels.of(element) })
            }
            "edge" => draft.edges.push(DraftEdge {
                line,
                source: required("source")?,
                target: required("target")?,
                cost: costs.of(element),
            }),
            _ => {}
        }
    }
    Ok(draft)
}

/// The `<key>`s that may hold one attribute. NetworkX writes one for each type of value.
struct Attribute<'a>(Vec<Node<'a, 'a>>);

impl<'a> Attribute<'a> {
    fn find(document: &'a Document<'a>, owner: &str, names: &[&str]) -> Self {
        let named = |name: &'_ str| {
            let keys = document.root_element().children().filter(|key| key.has_tag_name("key"));
            keys.filter(|key| key.attribute("for").is_none_or(|of| of == owner || of == "all"))
                .filter(|key| {
                    let own = key.attribute("attr.name").or(key.attribute("id"));
                    own.is_some_and(|own| own.eq_ignore_ascii_case(name))
                })
                .collect::<Vec<_>>()
        };
        Self(names.iter().flat_map(|name| named(name)).collect())
    }

    fn of(&self, element: Node) -> Option<String> {
        let given = self.0.iter().filter_map(|key| {
            let mut data = element.children().filter(|data| data.has_tag_name("data"));
            data.find(|data| data.attribute("key") == key.attribute("id"))?.text()
        });
        let defaults = self
            .0
            .iter()
            .filter_map(|key| key.children().find(|part| part.has_tag_name("default"))?.text());
        given.chain(defaults).map(str::trim).find(|text| !text.is_empty()).map(str::to_owned)
    }
}
