# A `#` in a rack's name made two racks one

**Who found it.** An independent test of the operator's tools.

**How it showed.** `roster init` read `rack=row#1` and `rack=row#2` as the one rack `row`, with no message. Copies were then not spread over the two.

**Cause.** Any `#` began a comment.

**Fix.** Inside a rack's name it begins none, so the name is refused with its line. Elsewhere a cut leaves a line that is either whole or refused.

**Test.** `a_mistake_is_named_with_its_line` in `admin/node_list.rs`. **Cost.** A comment after a rack needs a space before it.
