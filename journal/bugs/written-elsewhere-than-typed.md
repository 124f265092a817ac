# A confirmed write was not what had been typed

**How it showed.** An independent tester of the clients found four ways, all with exit 0.

| typed | what happened | cause | fix |
|---|---|---|---|
| `put edge.fra.example.com`, beside nodes `edge` and `edge.fra` | It was written at `edge`. | All after the first dot was taken for a domain. | Any name may have a domain, unless it is the stem of another node's. |
| `put core.ams` with a roster file from before that node | It was written at `core`. | A newer roster was fetched only if the words made no sense in the old one. | Words that give a node in another way than by its exact name are read again after a new seal. An order is read once more after its node has shown its roster. |
| `put ADDRESS` after that address had passed to another node | It was written at the former one. | The same. | The same. |
| `task(j, "CORP\alice")` | `CORPalice` was stored. | A backslash took any next character as it is. | Only quotes and backslashes can be escaped, and anything else is refused. |

Questions and node values in tuples took the same path. Texts in rule files are read as before, since signed rosters hold them.

**What the first fix missed.** An independent tester of the fixes found two more. A node that had missed `roster add edge.fra` logged its application's `link(edge.fra, 1)` as `link(edge, 1)`. A node cannot
know that its roster is the latest, so the socket now takes only exact names. And the peer in `advert(to edge.fra, …)` was not seen as a word of its own, so no seal was fetched.

**Tests.** `a_node_is_taken_only_by_its_exact_name` in `inquest/tests/applications.rs`, the tables in `rules/src/text/pasted.rs`, and `an_old_roster_file_takes_no_new_node_for_another` on real processes.

**Cost.** An application that gives nodes by address or with a domain gets errors. A command with such words fetches a seal first, which waits a few seconds if no notary answers.

**What failed.** To fetch one for every command. That gave each question through a gateway another request, which waits while the sealing stalls.

**What stays.** If neither a notary nor the node in question has a newer roster, a name is read by the old one.
