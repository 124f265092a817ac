use inquest_check::answer::{Answer, Vertex};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};

use super::marks::{Mark, Marks, verdict};
use crate::screen::{deed, repeat_command};

/// What a PROV local name cannot hold.
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'@').remove(b'!');

/// The graph in W3C PROV-JSON. A vertex is an entity that is attributed to its node and derived
/// from its causes. Gaps, limits and faults are entities too, so that no reader takes a part for the whole.
pub fn prov(answer: &Answer) -> Value {
    // An id means the same only within one answer, and a node's name only within one roster.
    let prefix = json!({
        "inquest": "urn:inquest:term:",
        "node": format!("urn:inquest:roster:{}:node:", answer.seal.roster),
        "vertex": format!("urn:inquest:vertex:{}:", answer.digest),
        "answer": format!("urn:inquest:answer:{}:", answer.digest),
    });
    let mut document = Document(json!({ "prefix": prefix }));
    let summary = json!({
        "prov:type": term("Answer"),
        "prov:label": repeat_command(&answer.question),
        "inquest:verdict": verdict(answer).join("\n"),
        "inquest:digest": answer.digest,
        "inquest:complete": answer.complete,
        "inquest:outcome": answer.outcome,
        "inquest:root": answer.root.as_ref().map(|root| qualified(name("vertex", root))),
    });
    document.add("entity", "answer:summary", summary);
    let marks = Marks::new(answer);
    answer.vertices.iter().for_each(|vertex| document.add_vertex(vertex, &marks.of(vertex)));
    for (index, gap) in answer.missing.iter().enumerate() {
        let id = format!("answer:gap{index}");
        let fields =
            json!({ "prov:type": term("Gap"), "prov:label": gap.reason, "inquest:node": gap.node });
        document.add("entity", &id, fields);
        let under = gap.under.as_ref().map_or("answer:summary".into(), |id| name("vertex", id));
        document.derive(&under, &id, "Missing");
    }
    for (index, (node, since)) in answer.silent_since.iter().enumerate() {
        let label = format!("CUT OFF: silent since {since}");
        let fields = json!({ "prov:type": term("CutOff"), "prov:label": label });
        document.add_entity(&format!("answer:cutOff{index}"), node, fields);
    }
    for (index, limit) in answer.limits.iter().enumerate() {
        let id = format!("answer:limit{index}");
        document.add("entity", &id, json!({ "prov:type": term("Limit"), "prov:label": limit }));
        document.derive("answer:summary", &id, "Missing");
    }
    let known = answer.known_liars.iter().flatten().map(|it| ("KnownLiar", it));
    for (index, (kind, fault)) in
        answer.faults.iter().map(|it| ("Fault", it)).chain(known).enumerate()
    {
        let fields = json!({
            "prov:type": term(kind),
            "prov:label": fault.summary,
            "inquest:kind": fault.kind,
            "inquest:offence": fault.offence,
        });
        document.add_entity(&format!("answer:fault{index}"), &fault.node, fields);
    }
    document.0
}

struct Document(Value);

impl Document {
    fn add_vertex(&mut self, vertex: &Vertex, marks: &[Mark]) {
        let words = Vec::from_iter(marks.iter().map(|it| it.words()));
        let fields = json!({
            "prov:type": term("Vertex"),
            "prov:label": format!("{} {}", vertex.node, deed(vertex)),
            "inquest:time": { "$": vertex.time, "type": "xsd:dateTime" },
            "inquest:kind": vertex.kind,
            "inquest:tuple": vertex.tuple,
            "inquest:before": vertex.before,
            "inquest:rule": vertex.rule,
            "inquest:status": vertex.status,
            "inquest:reason": vertex.reason,
            "inquest:selfReported": vertex.self_reported,
            "inquest:tested": vertex.tested,
            "inquest:mark": (!words.is_empty()).then_some(words),
            "inquest:behind": vertex.behind.as_ref().map(|id| qualified(name("vertex", id))),
        });
        let id = name("vertex", &vertex.id);
        self.add_entity(&id, &vertex.node, fields);
        for cause in &vertex.causes {
            let role = match vertex.trigger.as_ref() == Some(cause) {
                true if marks.contains(&Mark::Guess) => "GuessedTrigger",
                true => "Trigger",
                false => "Condition",
            };
            self.derive(&id, &name("vertex", cause), role);
        }
    }

    fn add_entity(&mut self, id: &str, node: &str, fields: Value) {
        let agent = name("node", node);
        self.add("entity", id, fields);
        self.add("agent", &agent, json!({ "prov:type": qualified("prov:SoftwareAgent".into()) }));
        self.relate("wasAttributedTo", json!({ "prov:entity": id, "prov:agent": agent }));
    }

    fn derive(&mut self, effect: &str, cause: &str, role: &str) {
        let ends = json!({
            "prov:generatedEntity": effect,
            "prov:usedEntity": cause,
            "prov:type": term(role),
        });
        self.relate("wasDerivedFrom", ends);
    }

    fn relate(&mut self, relation: &str, fields: Value) {
        let number = self.0[relation].as_object().map_or(0, |known| known.len());
        self.add(relation, &format!("_:{relation}{number}"), fields);
    }

    fn add(&mut self, kind: &str, id: &str, mut fields: Value) {
        if let Some(fields) = fields.as_object_mut() {
            fields.retain(|_, value| !value.is_null());
        }
        self.0[kind][id] = fields;
    }
}

fn name(prefix: &str, local: &str) -> String {
    format!("{prefix}:{}", utf8_percent_encode(local, RESERVED))
}

fn term(local: &str) -> Value {
    qualified(name("inquest", local))
}

fn qualified(name: String) -> Value {
    json!({ "$": name, "type": "xsd:QName" })
}
