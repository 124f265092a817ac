//! All that a third party must trust: evidence, verdicts and answers.
