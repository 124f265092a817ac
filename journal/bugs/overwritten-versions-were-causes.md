# Overwritten versions were causes

**How it showed.** An independent test of the fixes to answers found it, before any release had it. `why` over a window on an observed key gave 1,201 versions as root causes.

**Cause.** Each step between the window's ends had its cause named, even if a later cause replaced that one.

**Fix.** Of the steps' causes under one key, only the latest counts.

**Tests.** `an_overwritten_version_in_the_middle_of_a_burst_is_no_cause`.
