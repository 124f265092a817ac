//! Commands that an operator pastes into a shell.

use itertools::Itertools;

use super::printable;

/// These words as one line that [`printable`] leaves as it is.
pub(crate) fn shell_line<'a>(words: impl IntoIterator<Item = &'a str>) -> String {
    words.into_iter().map(quoted).join(" ")
}

fn quoted(word: &str) -> String {
    if printable(word) == word {
        shlex::try_quote(word).unwrap_or_default().into_owned()
    } else {
        format!("$'{}'", word.as_bytes().escape_ascii())
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_shell_reads_the_printed_line_as_the_same_words() {
        for word in
            ["route(10.4.0.0/16)", "page(\"é 'a'\")", "page(\"a\u{2028}b\\ 'c' \u{200e}1\")"]
        {
            let line = printable(&shell_line(["printf", "%s", word]));
            let printed = Command::new("bash").args(["-c", &line]).output().unwrap().stdout;
            assert_eq!(String::from_utf8(printed).unwrap(), word, "{line}");
        }
    }
}
