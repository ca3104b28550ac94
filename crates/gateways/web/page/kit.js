// What every panel uses: asking the store, making elements, and writing numbers.

/** The name under which the browser keeps it. */
export const PASSWORD = "tablestack-password";
/** A panel that may be older is marked. */
const STALE_AFTER_MS = 8000;

let hasRead = false;

/** Sends statements. Returns a table for each query that began to answer, and the error if one ended them. */
export async function ask(statements, signal = AbortSignal.timeout(30_000)) {
  try {
    const password = localStorage.getItem(PASSWORD);
    const headers = { "Content-Type": "application/sql", ...(password && { Authorization: `Bearer ${password}` }) };
    const response = await fetch("sql", { method: "POST", headers, body: statements, signal });
    if (response.status === 401 && password && password === localStorage.getItem(PASSWORD)) localStorage.removeItem(PASSWORD);
    // What a revoked password has read does not stay on the page.
    if (response.status === 401 && hasRead) location.reload();
    hasRead ||= response.ok;
    if (!response.ok) return { tables: [], error: { state: `${response.status}`, message: await response.text() } };
    return await response.json();
  } catch {
    return { tables: [], error: { state: "unreachable", message: "This store does not answer; any other serves the same page." } };
  }
}

/** A table's rows as objects, with numbers and booleans as such. */
export function records({ columns, rows }) {
  const typed = (text, kind) => (text === null || kind === "text" ? text : kind === "number" ? Number(text) : text === "t");
  return rows.map((row) => Object.fromEntries(columns.map(({ name, kind }, at) => [name, typed(row[at], kind)])));
}

export const quote = (text) => `'${text.replaceAll("'", "''")}'`;

/** A command for pasting into a shell. Others have chosen the names in it, so none may become code or a flag. */
export function command(verb, ...names) {
  const hex = (byte) => `\\x${byte.toString(16).padStart(2, "0")}`;
  // Shells differ over a backslash between quotes, and a terminal obeys a control character that is pasted.
  const piece = (letter) => ("'\\".includes(letter) ? `'\\${letter}'` : `'$'${Array.from(new TextEncoder().encode(letter), hex).join("")}''`);
  const word = (name) => (/^[\w./:+,@-]+$/.test(name) ? name : `'${name.replace(/['\\\p{Cc}]/gu, piece)}'`);
  const endOfFlags = names.some((name) => /^-./s.test(name)) ? ["--"] : [];
  return make("code", ["tablestack", verb, ...endOfFlags, ...names.map(word)].join(" "));
}

/** `make("td.number", {title}, child, ...)`. A string always becomes text, and never markup. */
export function make(selector, ...parts) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  for (const part of parts.flat(Infinity)) {
    if (part?.constructor === Object) {
      const { style = {}, ...properties } = part;
      Object.assign(element, properties);
      for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
    } else if (part !== null && part !== undefined && part !== false) {
      element.append(part);
    }
  }
  return element;
}

export const empty = (text) => make("p.empty", text);

/** A job's row counts only the tasks that were cancelled one by one. */
export const withCancelled = (job) => (job.state === "cancelled" ? { ...job, cancelled: job.tasks - job.done - job.running - job.failed - job.skipped } : job);

/** The processes whose workers were lost, and have not come back. */
export const LOST_NODES = `select node from workers group by node
having bool_or(state = 'lost') and not bool_or(state in ('active', 'set aside', 'draining')) order by node`;

/** Takes a job's or a step's count of tasks in each state. */
export function progressBar(counts, all) {
  const states = ["done", "running", "failed", "skipped", "cancelled"];
  const part = (state) => counts[state] > 0 && make(`i.${state}`, { style: { width: `${(100 * counts[state]) / all}%` } });
  const title = [`${whole(counts.tasks)} saved`, ...states.map((state) => `${whole(counts[state])} ${state}`)].join(", ");
  return make("div.bar", { title }, states.map(part));
}

/**
 * A card with a title, which can show the query that it was drawn from.
 *
 * A panel marks itself as stale unless it is confirmed again and again. So whatever keeps it from being drawn shows.
 */
export class Panel {
  static onOpenInConsole;
  #text = make("pre");
  #drawn;
  #currentAt = Date.now();

  constructor(id) {
    this.element = document.getElementById(id);
    [this.note, this.body] = [make("span.note"), make("div.body", empty("Loading…"))];
    const open = make("button", { onclick: () => Panel.onOpenInConsole(this.query) }, "Open in the console");
    const source = make("div.source", { hidden: true }, this.#text, open);
    const toggle = make("button.show-query", { title: "Show this panel's query", ariaExpanded: "false" }, "SQL");
    toggle.onclick = () => {
      source.hidden = !source.hidden;
      toggle.ariaExpanded = `${!source.hidden}`;
    };
    const header = make("header", make("h2", this.element.ariaLabel), this.note, make("span.stale-mark", "stale"), toggle);
    this.element.append(header, source, this.body);
    setInterval(() => this.#mark(), 1000);
    document.addEventListener("visibilitychange", () => this.#mark());
  }

  get query() {
    return this.#text.textContent;
  }

  set query(text) {
    if (text !== this.query) this.#text.textContent = text;
  }

  get isStale() {
    return Date.now() - this.#currentAt > STALE_AFTER_MS;
  }

  /** Says that the panel shows the answer to a question of that time. The answer itself may have been long on its way. */
  confirm(askedAt) {
    this.#currentAt = Math.max(this.#currentAt, askedAt);
    this.#mark();
  }

  /** Says that a question has failed. */
  doubt() {
    this.#currentAt = -Infinity;
    this.#mark();
  }

  #mark() {
    this.element.classList.toggle("stale", this.isStale);
  }

  /** What has not changed is left alone, so that it keeps its selection and its focus. */
  show(note, ...children) {
    const fresh = make("div", children);
    this.note.textContent = note;
    if (fresh.innerHTML === this.#drawn) return;
    this.#drawn = fresh.innerHTML;
    this.body.replaceChildren(...fresh.childNodes);
  }
}

const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const whole = (number) => Math.round(number).toLocaleString("en");
export const compact = (number) => COMPACT.format(number);
export const count = (number, noun) => `${whole(number)} ${noun}${number === 1 ? "" : "s"}`;
export const total = (rows, value) => rows.reduce((sum, row) => sum + value(row), 0);
/** A timestamp's text, in seconds since 1970. */
export const moment = (text) => Date.parse(text.replace(" ", "T").replace(/([+-]\d\d)$/, "$1:00")) / 1000;
/** A paused job's `state` is still `running`. */
export const stateOf = ({ state, paused }) => (state === "running" && paused ? "paused" : state);

export const clock = (seconds) => new Date(seconds * 1000).toLocaleTimeString("en-GB");

export function bytes(size) {
  const power = Math.min(Math.floor(Math.log10(size || 1) / 3), 5);
  return power ? `${(size / 1000 ** power).toFixed(1)} ${" kMGTP"[power]}B` : `${size} B`;
}

export const brief = (seconds) => (seconds < 0.95 ? `${whole(1000 * seconds)} ms` : seconds < 9.95 ? `${seconds.toFixed(1)} s` : duration(seconds));

export function duration(exact) {
  const seconds = Math.round(exact);
  if (exact < 0.95) return `${Math.max(exact, 0.1).toFixed(1)} s`;
  if (seconds < 60) return `${seconds} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
  if (seconds < 172_800) return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds / 60) % 60} min`;
  return `${whole(seconds / 86_400)} days`;
}
