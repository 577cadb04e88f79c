# A page of another site could not resume a stream of events

**How it showed.** The documents say that any page may read the JSON paths, and that a stream resumes by the header `Last-Event-ID`.
A browser asks with `OPTIONS` before it lets another site's `fetch` send that header, and the answer was 405.

**Cause.** The paths had only `GET`.

**Fix.** They answer that question, and allow any header. All that they give is public, and they take no credentials.

**Cost.** None.

**Test.** `a_page_of_another_site_may_say_where_its_events_resume`
