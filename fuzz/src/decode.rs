//! Feeds the decoder that `DECODER` names, after writing valid inputs to `CORPUS`. See `run`.

#![no_main]

use std::cell::RefCell;
use std::path::Path;
use std::sync::LazyLock;
use std::{env, fs};

use inquest_lab::sim::{Specimen, Target};

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let name = env::var("DECODER").unwrap_or_default();
    let is_named = |target: &Target| format!("{target:?}").eq_ignore_ascii_case(&name);
    let found = Target::ALL.into_iter().find(is_named);
    found.unwrap_or_else(|| panic!("set DECODER to one of {:?}", Target::ALL))
});

thread_local! {
    static SPECIMEN: RefCell<Specimen> = RefCell::new(Specimen::grow());
}

fn write_samples() {
    let Some(corpus) = env::var_os("CORPUS") else { return };
    for (index, sample) in SPECIMEN.with_borrow(|it| it.samples(*TARGET)).iter().enumerate() {
        let path = Path::new(&corpus).join(format!("sample-{index}"));
        fs::write(path, sample).expect("CORPUS is a folder");
    }
}

libfuzzer_sys::fuzz_target!(init: write_samples(), |bytes: &[u8]| {
    SPECIMEN.with_borrow_mut(|specimen| specimen.feed(*TARGET, bytes));
});
