// Keeps the link's password where only this port's pages can read it. A cookie would go to every port of the host.

import { PASSWORD } from "./kit.js";

localStorage.setItem(PASSWORD, new URLSearchParams(location.search).get("key"));
location.replace("./");
