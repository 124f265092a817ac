//! Each stated limit on a program, just under and just over.

use inquest_rules::Program;

fn list(count: usize, separator: &str, item: impl Fn(usize) -> String) -> String {
    (0..count).map(item).collect::<Vec<_>>().join(separator)
}

#[track_caller]
fn assert_limit(limit: usize, program: impl Fn(usize) -> String) {
    Program::parse(&program(limit)).unwrap_or_else(|error| panic!("{limit} is refused: {error}"));
    assert!(Program::parse(&program(limit + 1)).is_err(), "more than {limit} are taken");
}

#[test]
fn a_file_its_tables_and_its_rules() {
    assert_limit(1 << 20, |bytes| format!("input a().{}", " ".repeat(bytes - 10)));
    assert_limit(127, |count| list(count, "\n", |n| format!("input t{n}().")));
    assert_limit(1_024, |count| {
        let rules = list(count, "\n", |n| format!("rule r{n}: b() :- a()."));
        format!("input a(). derived b(). {rules}")
    });
}

#[test]
fn the_columns_of_a_table_and_their_bytes() {
    let columns = |count, ty: &str| list(count, ", ", |n| format!("{ty}{n}: {ty}"));
    assert_limit(16, |count| format!("input a({}).", columns(count, "int")));
    // The table takes a byte too.
    assert_limit(3, |count| format!("input a({}).", columns(count, "text")));
    assert_limit(15, |count| format!("input a(k: text -> {}).", columns(count - 1, "text")));
    assert_limit(8, |count| format!("input a(k: node -> {}).", columns(count, "path")));
}

#[test]
fn the_parts_and_variables_of_a_rule() {
    assert_limit(32, |count| {
        format!("input a(). derived b(). rule r: b() :- {}.", list(count, ", ", |_| "a()".into()))
    });
    assert_limit(63, |count| {
        let term = |n: usize| if n < count { format!("X{n}") } else { "_".into() };
        let atoms = list(4, ", ", |atom| format!("a({})", list(16, ", ", |n| term(16 * atom + n))));
        let columns = list(16, ", ", |n| format!("c{n}: int"));
        format!("input a({columns}). derived b(). rule r: b() :- {atoms}, {atoms}.")
    });
}

#[test]
fn a_slip_in_a_huge_name_is_refused_without_a_search_for_what_was_meant() {
    for (bytes, is_suggested) in [(255, true), (256, false), (300_000, false)] {
        let stem = "a".repeat(bytes - 1);
        let text = format!("input {stem}x(). derived b(). rule r: b() :- {stem}y().");
        let hint = Program::parse(&text).err().unwrap().hint.unwrap_or_default();
        assert_eq!(hint.contains("did you mean"), is_suggested, "{bytes}");
    }
}
