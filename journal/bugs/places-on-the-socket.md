# Applications that had left kept their places

**How it showed.** In a partition, the 65th run of a script was never greeted, although no other was connected.

**Cause.** A connection ended only when its last `confirmed` was written. The end of its input looks the same whether the application has closed one side or both.

**Fix.** After the end of input the node looks for a hang-up ten times a second. Two neighbours went with it. A failed write ended the reading too, so an
application that sent and left lost changes; now all that it sent is taken. And a 65th connection waited in silence; it gets an `error` line once no place has
come free for 5 s.

**Tests.** `inquest/tests/applications.rs`.
