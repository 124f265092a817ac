# The page left out what the command showed

**Found by** an independent test in a browser.

**How it showed.** An eviction was folded away behind routine causes. What ended an attempt or a hold, `OWNWORD` and `UNTAKEN` were missing. The status listed a node only under
its worst state, and had no former faults. After a quarantine, "What else did it cause?" asked about a time after the liar's log had ended.

**Cause.** The page chose and worded its lines itself, from the answer.

**Fix.** `Screen::lines` gives the command's lines, each with its vertex, and `web/src/lines.js` draws them. The page's own choosing is deleted. The status lists each state in full, and former faults with their
evidence. The link asks for the status when it is followed.

**Tests.** `web/test/lines.test.js` compares page and command line by line, for routes, jobs and observed tables.

**Cost.** The gateway lays out the screen for each page.
