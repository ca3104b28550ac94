# The dashboard's password went to every port of its host

**Who found it.** A model that read the manual for its caveats. A model that used the dashboard saw a revoked page keep its data.

**How it showed.** The manual said so. Any user of the host who served a page to the same browser got an observer's password.

**Cause.** Cookies belong to a host, whatever the port.

**Fix.** The page keeps the password in local storage, which belongs to an origin, and sends it as a bearer token. So the page's own files, which hold no data, need no password. A page that is refused after it has read something loads itself anew.

**Test.** Every test in `web::dashboard` checks that the browser has no cookie. Also `a_page_whose_observer_is_revoked_is_emptied`. `web::port` now demands that a stranger gets exactly the file `index.html`, where it demanded 401.
