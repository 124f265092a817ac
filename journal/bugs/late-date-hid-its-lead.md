# A late date, or an accomplice's early one, hid a lead

**How it showed.** A developer who tried to break [the search for leads](misdated-step-hid-its-lead.md) staged two complete answers that named the liar and lacked the withdrawal behind it. In one the liar dated its false step
after other news. In the other it dated the step before the withdrawal, and its receiver passed it on under that date.

**Cause.** News was chosen by how near it was to dates that liars give.

**Fix.** `verdict/leads/owed.rs` chooses by effect as well. It runs the liar's rules on its inputs and on its senders' logs, back from the false step, until they give what the receiver
already had. The first and last change to the result are followed. If they never give that, only the last is. The search starts later by the transit time of all messages between the false step and the
question, which is the most that accomplices can have moved it.

**Tests.** The two former known issues in `held_back.rs`, the first now with delays of up to 500 s, and one for an input that the liar kept back. Another shows that old news is no lead if it was passed on or changed nothing.
One test had pinned that a sender's later news hides what is over 5 s old. It now demands that lead.

**Cost.** Only behind a false step: a few more round trips, and the senders' logs for those keys over 5 s, or over ten minutes if the receiver's value was not the lawful one in those 5 s. This was not measured on a large fleet.
The senders must have sealed up to the later start. On a slow link a lead can be younger than the false step.

**Wrong guess.** This had been judged impossible, because the same logs come from a run in which that news was not the liar's reason. But a lead claims no reason. Following each sender's last news, however old,
was dropped unbuilt: at a hub it would bury the lead under changes that made no difference.

News that a liar kept back for over ten minutes was still hidden. That has [its own fix](old-news-hid-its-lead.md).
