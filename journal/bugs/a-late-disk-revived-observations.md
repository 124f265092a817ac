# A late disk put old observations back under a running feed

**Found by** an independent test of the clients.

**How it showed.** `client_late_disk_revives_observations`: after a restore, a feed replaced its table. A newer disk then turned up, and the node gave a row again that the application no longer had. The feed went on vouching for it.

**Cause.** Observations were restored like inputs. `replace` writes nothing for a row that the node lacks, so nothing spared that key.

**Fix.** A late observation is left out if its feed has vouched for a later time. Otherwise it comes back, and ends the feed's run, so that a feed which connects just then must give its whole tables again.
A late lease is never restored: it could only vouch for time that is a gap.

**Test.** `late_observations_yield_to_a_feed_that_has_vouched_since_and_otherwise_end_its_run`.

**Cost.** A feed whose observations come back gives its tables once more.
