# A router's secret was logged

**How it showed.** An independent test of 0.4.0 found it. `description BGP md5-password s3cr3t` reached the spool, the sealed log and answers. So did any secret that none of eight words announced, such as a login in a URL.

**Cause.** The tap hid what followed suspect words, and took the word after `bgp` for a name.

**Fix.** It is turned round: a statement is shown only while it has keywords of routing policy, names of policies, numbers and addresses. Quoted texts and comments never are. The digest is keyed by a random number that stays on the router.

A grammar for each daemon was weighed and not built: it would need the daemon's name as a setting, and would hide every statement of a later version. Hiding single unknown words lost too, since a password may be a number or a keyword. The test therefore demands the same output for six secrets in each of 64 places. A second independent test added the last two: a number after `define noc_token`, and a comment behind a backslash. A number under any other name is still shown, since policy is made of those.

**Tests.** `what_is_shown_does_not_depend_on_a_secret_even_one_that_looks_harmless`, `only_the_router_can_work_out_its_digest_and_it_can_after_a_restart` in `crates/tap/src/daemon_config/`.

**Cost.** A difference no longer shows descriptions, comments, or what follows a keyword that the list lacks.
