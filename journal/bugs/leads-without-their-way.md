# A lead lost its way past the liar

**How it showed.** The web page's path from a lead went straight to the question, and left out the false step. The `LEAD` line no longer said who had told the liar.

**Cause.** A rerun now finds the lead too, and marks it as `behind` the question. The page and the command both took that link, and not the chain of triggers that ends behind the false step.

**Fix.** Both prefer the chain. The answer is unchanged.

**Test.** "a cause behind a liar is a lead" in `web/test/trails.test.js`, which failed, and now checks the command's line too.
