# A question about an address weighed too few prefixes

**Found by** an independent test of everyday use, under the standard rules.

**How it showed.** `why-not r-2 'route(10.8.0.9, r-1)'` was complete and omitted the filter on the /32, while a /26 stood. After a /16 and
then a /24 within it were withdrawn, `why` over the window and `why-not` named only the /24. `--gone` about an address and a hop omitted the
filter that kept a longer prefix away.

**Cause.** The fleet was asked for covering prefixes only if none covered the address at the node. Where several were followed, they shared one
search, which had no trials and used the notes only for the first. `why` saw only changes of the longest match.

**Fix.** `verdict/absences/prefixes.rs` explains each known prefix as a why-not of its own, in one graph, and orders the causes. `why` also explains
the net change of each other prefix down to the one in force (`queries/trail/bursts/address.rs`).

**Options.** More ways in the one search would have been a few lines, but in a fleet of over 16 only the root's prefix gets a model, so the filter
would have stayed hidden there. For `--gone`, a first attempt took the causes of "no such prefix" less those of "no such prefix with this hop". That lost the
filter, since a cure that ends in a loop is listed too. It now goes by the value that the rehearsal of the cure gives.

**Tests.** The last three in `lies/reasons/addresses.rs`, each with 4 and with 20 nodes.

**Cost.** Every why-not about an address asks the fleet, or its notes, which prefixes exist, so an unread node makes it partial. Each further
prefix costs about one why-not. Not measured.
