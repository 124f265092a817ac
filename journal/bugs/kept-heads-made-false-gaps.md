# Kept heads made gaps in a whole log

**How it showed.** In the simulator, a lying witness made confirmed writes of a correct node a permanent gap, in three ways.

| way | cause | fix |
|---|---|---|
| It put one abandoned head among true ones, where those are far apart. The gap could take a fifth of the time since that head. | Nothing showed that the heads were of one branch. | It is a gap only if the sealed log lacks the later heads too. |
| It signed heads for any time with a key that the owner had given up before the backup. | Heads counted under any key. | The longest head must be under a key that the owner still had in the lost seal. |
| With replaced keys of notaries and of the owner, it needed no rollback at all. | The seals did not have to be vouched. | If one is not, that head must be under the owner's present key. |

To demand vouched seals always would end a true gap as soon as the fleet has grown, and the replaced past would be a complete answer.

**Tests.** `nor_with_one_abandoned_head_among_later_ones`, `nor_with_a_key_that_the_owner_gave_up_before_the_rollback` and `kept_heads_outlast_the_owners_key_only_while_their_seals_are_vouched`.

**Cost.** Where the first head is missing, a question reads up to 79 more paths of the log. A true gap goes unseen if its evidence is the same as what thieves of replaced keys can make.

**What is left.** A lying witness can still make the time of abandoned blocks a gap, and a quarter more. Liars that are a quorum of former notaries can do that without a rollback.
