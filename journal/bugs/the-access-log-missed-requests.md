# The access log missed requests

**How it showed.** An independent test of the gateway found it. An unknown route had no line, and an answer that was left unread was `served`.

**Cause.** The log wrapped only known routes, and wrote its line before the body.

**Fix.** It wraps every request, and the line goes with the body.

**Tests.** `a_reply_is_served_only_once_all_of_it_has_gone_out`.
