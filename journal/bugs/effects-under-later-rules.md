# Effects under later rules

**How it showed.** `effects` left out all that a new rule derived from an older tuple.

**Cause.** It asked only the rules of the tuple's own time which keys could cite it.

**Fix.** It asks every program that was in force while the tuple stood, up to the end of the window.

**Test.** `effects_include_what_a_later_rule_derives`, in `complete.rs`.
