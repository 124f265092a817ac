# Large path identifiers were read as prefixes

**How it showed.** An independent test of the feeds found it. After a restart of the tap beside an FRR with over 65,535 paths, complete answers had invented prefixes.

**Cause.** Without the OPENs, ADD-PATH was recognised only by two default routes in a list.

**Fix.** Of the readings that parse, the one with fewer prefixes shorter than 8 bits wins. One default route does not count: a second independent test showed that it then lost to any reading with identifiers (`a_default_route_is_no_path_identifier`). It is still a guess for identifiers from 2^27 on.

**Tests.** `a_large_path_identifier_is_recognised_without_the_opens` in `crates/tap/src/tests/sessions.rs`.
