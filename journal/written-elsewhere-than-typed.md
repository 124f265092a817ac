# A confirmed write was not what had been typed

**How it showed.** An independent tester of the clients found four ways, all with exit 0.

| typed | what happened | cause | fix |
|---|---|---|---|
| `put edge.fra.example.com`, beside nodes `edge` and `edge.fra` | It was written at `edge`. | All after the first dot was taken for a domain. | Any name may have a domain, unless it is the stem of another node's. |
| `put core.ams` with a roster file from before that node | It was written at `core`. | A newer roster was fetched only if the words made no sense in the old one. | Words that give a node in another way than by its exact name are read again after a new seal. An order is read once more after its node has shown its roster. |
| `put ADDRESS` after that address had passed to another node | It was written at the former one. | The same. | The same. |
| `task(j, "CORP\alice")` | `CORPalice` was stored. | A backslash took any next character as it is. | Only quotes and backslashes can be escaped, and anything else is refused. |

Questions and node values in tuples took the same path. Texts in rule files are read as before, since signed rosters hold them.

**Tests.** The tables in `rules/src/text/pasted.rs`, and `an_old_roster_file_takes_no_new_node_for_another` on real processes.

**Cost.** A command with such words fetches a seal first, which waits a few seconds if no notary answers.

**What failed.** To fetch one for every command. That gave each question through a gateway another request, which waits while the sealing stalls.

**What stays.** If neither a notary nor the node in question has a newer roster, a name is read by the old one.
