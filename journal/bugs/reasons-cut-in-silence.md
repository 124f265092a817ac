# A long reason was cut in silence

**How it showed.** `put --why` with 1,025 bytes said `saved`, and answers showed the first 1,024. The socket did the same to `who` and `why`.

**Cause.** Only the recorder knew the limit, and it truncated. Until then a waiting batch kept up to 4 MiB of such text, which no queue counted.

**Fix.** The node refuses the write, or the `accept-loss`, and names the limit. The refusal of a text or path that is too long names its limit too.

**Test.** `texts_past_their_limits_…` in `inquest/tests/applications.rs`.

**Cost.** A script that gives longer texts has to shorten them.
