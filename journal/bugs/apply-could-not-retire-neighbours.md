# `roster apply` could not retire neighbours

**Who found it.** An independent test of the operator's tools.

**How it showed.** With `--retire-others`, a file that left out a log's three witnesses was refused after 48 s on every try. One that left out three of seven notaries was told to add a node.

**Cause.** The command made one version. Copies and seats move only once a version is in force, so it waited for copies that nothing would make.

**Options.** It could send the version, and wait until the retired nodes have handed their copies over. But an interrupted command would then leave logs with no active keeper, and too few notaries could still not seal it.

**Fix.** If one version would leave too few copies or voters, the command first retires as many of the nodes as are safe, and looks again. Each part is an ordinary version with all the checks of `retire`.
Additions and moves go in the last. After an interruption the same command goes on from where it was. A list that leaves under three nodes, or too few running notaries, is still refused before anything is retired.

**Test.** `crates/inquest/tests/deploy/retirements.rs`. It fails on the earlier binary.

**Cost.** Such a command signs several versions. If a later one is refused, the earlier retirements stand, and the message lists them.
