# A held-back step still hid its lead

**How it showed.** An attack on [the search back to a step's date](held-back-step-hid-its-lead.md) found three complete answers without their lead, and one that had become partial.

| the liar | cause |
|---|---|
| Dates its step before the news, and delivers it over 5 s after | In silence the search jumped straight to the step's date. |
| Holds its step back amid other news | The search stopped short of that date. |
| Holds its step back from a second liar | News was sought by the date of its send, and not of its arrival. |
| Holds its step back through 128 s of news | The looks counted against the limit on liars and gaps. |

**Fix.** The looks are at the false step and at each second from the liar's last step on the trail. None depends on another, so they cannot loop and take no further round trips each.
They have their own limit. The last message that the liar logged is followed too, if its sender has been quiet since.

An incident run then had one complete answer in 1,000 with no lead at all, behind a false step whose path passed a second liar. Only the first and last news were followed.
Now, while there is no lead at a correct node, so are each sender's other bursts of the last 5 s. That answer's proof was not read, so this cause is a guess that was staged.

**Tests.** One for each row, and two for the other news, in `held_back.rs`.

**Cost.** A look for each second, in silence too. Past 1,024 of them there is a permanent gap at the liar.

**Left open, and [fixed since](late-date-hid-its-lead.md).** A step that is dated late, or dated early with an accomplice that passes it on under that date. Each leaves the logs of a run in which that news was
not the reason. Showing it would mean showing all older news, or news from after the lie.
