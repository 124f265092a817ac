# A node that was sealed late added a send to an answer

**Found by** the history checker on real processes, once each in seeds 88200 and 88212.

**How it showed.** `why` verified a send that its receiver had not taken. Asked again, it lacked that send.

**Cause.** Trials run on the fleet's notes, and read logs only if they find a new cause, or if some node near the value has no notes yet. Logs show which messages were on their way, and the trials then name those, and sometimes their causes.
So an answer had more under a seal that lacked a neighbour than under a later one. Two complete answers could even have different root causes.

**Fix.** Where logs are read only because notes are missing, they decide whether that node is a gap. The causes stay those that the notes gave.

**How it was traced.** Three stories that were staged by hand did not show it, since each had the logs read in both answers. Random stories with a paused node showed it in 5 of the first 51 seeds. A first fix kept only the list of untaken
messages, and 2 of 500 seeds still had other root causes. The runs on real processes were not repeated, so that they had this cause is an inference from the same symptom.

**Still open.** An unsealed node that goes on routing has [its own entry](an-unsealed-node-ran-on.md).
The simulator has two partial answers that verify more than the complete one (20000000669 and 20000001413), and one with other leads (20000002085), all with `--lie random`.

**Test.** `a_node_that_is_sealed_late_takes_no_verified_send_away`. From seed 20000000000 on, the simulator also asks about windows while its faults go on. **Cost.** None.
