# A job's page was frozen with no mark

**Who found it.** A model that used the dashboard in a browser, and had not written it.

**How it showed.** With its store paused, the figures stood for 31 s. After other failures only one panel was marked.

**Cause.** Only an error marked a panel, and a request took 30 s to fail.

**Fix.** One function marks all panels, by the overview's rule: an error, or 8 s without an answer. The file browser asks again after an error, which has no test.

**Test.** `web::dashboard::a_jobs_page_whose_store_is_paused_marks_every_panel`.
