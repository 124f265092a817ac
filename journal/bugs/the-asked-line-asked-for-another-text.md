# The `ASKED` line asked for another text

**Found by** an independent test of the clients, as `client_asked_line_asks_for_another_text`.

**Symptom.** For a text with U+2028 or a mark of direction, the printed command asked about another tuple, and gave a complete, empty answer.

**Cause.** The screen replaces those characters with U+FFFD, so that a liar cannot steer the terminal. It did so inside commands too.

**Fix.** One function writes every command. It gives a word that the screen would alter as `$'…'`, with its bytes escaped. Bash, zsh and POSIX 2024 read that form. Other words are quoted as before.

**Test.** `screen::shell::tests::a_shell_reads_the_printed_line_as_the_same_words` runs the line in bash.
