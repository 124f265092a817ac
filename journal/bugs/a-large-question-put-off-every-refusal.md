# A large question put off every refusal

**Who found it.** It was the stated price of [an earlier fix](../decisions/gateway-overload.md).

**How it showed.** While one large question ran, a gateway that small questions had overloaded refused none, and all waited in a growing queue.

**Cause.** Any wait beside a large question was excused. That small questions want the cores does not show that they have them, since nodes on the same machine may be working for the large one.

**Fix.** The gateway reads the CPU time of its threads of full priority. The excuse ends while they have three quarters of the cores, and more questions have ended small since the last large one than are running.
The second condition is for a burst of large questions, each of which begins as a small one.

**Tests.** `small_questions_that_fill_the_cores_…` and the next, in `crates/gateway/src/admission.rs`. They run on a model of the load. The earlier code excused every such wait, but the first test was not run on it.

**Cost.** Two reads a second of each thread's counter, while a large question runs and others come. Where the system has no such counters, nothing changes.
