//! An answer's graph in other tools' formats. These carry no proof.

mod dot;
mod prov;

pub use dot::dot;
pub use prov::prov;

#[cfg(test)]
mod tests {
    use inquest_check::Answer;

    #[test]
    fn both_formats_say_where_a_search_stopped() {
        let answer = Answer { limits: vec!["r-2 heard too much".into()], ..Answer::default() };
        for export in [super::dot(&answer), super::prov(&answer).to_string()] {
            assert!(export.contains("r-2 heard too much"), "{export}");
        }
    }
}
