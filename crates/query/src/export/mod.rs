//! An answer's graph in other tools' formats. These carry no proof.

mod dot;
mod marks;
mod prov;

pub use dot::dot;
pub use prov::prov;

#[cfg(test)]
mod tests {
    use inquest_check::Answer;
    use serde_json::{Value, from_value, json};

    #[test]
    fn both_formats_say_where_a_search_stopped() {
        let answer = Answer { limits: vec!["r-2 heard too much".into()], ..Answer::default() };
        for export in [super::dot(&answer), super::prov(&answer).to_string()] {
            assert!(export.contains("r-2 heard too much"), "{export}");
        }
    }

    #[test]
    fn both_formats_have_the_screens_line_about_a_node_that_was_cut_off() {
        let silent_since = [("r-2".into(), "2027-01-05T03:19:44.209Z".into())].into();
        let answer = Answer { cut_off: vec!["r-2".into()], silent_since, ..Answer::default() };
        for export in [super::dot(&answer), super::prov(&answer).to_string()] {
            assert!(export.contains("CUT OFF r-2: silent since 2027-01-05 03:19:44"), "{export}");
        }
    }

    #[test]
    fn both_formats_keep_each_mark_on_its_vertex() {
        let time = "2027-01-05T03:19:44.209Z";
        let observed = |basis, guessed| json!({"logged": time, "basis": basis, "guessed": guessed});
        let cases = [
            (
                "a@1",
                json!({"trigger": "b@1", "causes": ["b@1"], "observed": observed("explained", true)}),
                "GUESS",
            ),
            ("b@1", json!({"tested": false}), "ROOT CAUSE, UNTESTED"),
            ("c@1", json!({"observed": observed("unexplained", false)}), "UNEXPLAINED"),
            ("d@1", json!({"observed": observed("unprompted", false)}), "UNSEEN"),
            ("e@1", json!({"behind": "a@1"}), "LEAD"),
            ("f@1", json!({}), "LIAR"),
        ];
        let vertices = cases.iter().map(|(id, fields, _)| {
            let mut vertex = json!({
                "id": id, "node": &id[..1], "time": time, "kind": "input", "tuple": "up(a)",
                "status": "verified", "self_reported": false, "causes": [],
            });
            vertex.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
            from_value(vertex).unwrap()
        });
        let lie = json!({
            "node": "f", "kind": "lied", "offence": "fork", "summary": "f signed two logs",
            "statements": [], "on_trigger_path": false,
        });
        let answer = Answer {
            root: Some("a@1".into()),
            root_causes: vec!["b@1".into()],
            leads: Some(vec!["e@1".into()]),
            known_liars: Some(vec![from_value(lie).unwrap()]),
            vertices: vertices.collect(),
            ..Answer::default()
        };

        let (dot, prov) = (super::dot(&answer), super::prov(&answer));
        let line = |start: &str| dot.lines().find(|it| it.trim().starts_with(start)).expect(&dot);
        for (id, _, marks) in cases {
            let drawn = line(&format!("\"{id}\" ["));
            assert!(drawn.contains(marks) && !drawn.contains("honeydew"), "{drawn}");
            let marks = Value::from_iter(marks.split(", "));
            assert_eq!(prov["entity"][format!("vertex:{id}")]["inquest:mark"], marks);
        }
        assert!(line(r#""b@1" -> "a@1""#).contains("GUESS") && !dot.contains("bold"), "{dot}");
        assert!(line(r#""e@1" -> "a@1""#).contains("dashed"));
        let derived = prov["wasDerivedFrom"].to_string();
        assert!(derived.contains("inquest:GuessedTrigger") && !derived.contains("inquest:Trigger"));
        assert!(
            dot.contains("f signed two logs") && prov.to_string().contains("f signed two logs")
        );
    }

    #[test]
    fn merged_documents_share_no_vertex_and_no_node_of_two_clusters() {
        let [one, other] = ["1", "2"].map(|name| {
            let mut answer = Answer { digest: name.into(), ..Answer::default() };
            answer.seal.roster = name.into();
            super::prov(&answer)["prefix"].clone()
        });
        assert!(one["vertex"] != other["vertex"] && one["node"] != other["node"]);
    }
}
