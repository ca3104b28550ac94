// The panels that a person steers: failures and their logs, the file browser and the console.

import { Panel, ask, bytes, clock, command, count, empty, make, moment, quote, records, total, whole } from "./kit.js";
import { ROWS_A_PAGE, trace } from "./lineage.js";

const FAILED_JOBS_READ = 3;
const FAILURES_A_JOB = 20;
/** Finding failures is a pass over tasks, so the page rests this many times as long as the last one took. */
const REST_FACTOR = 20;
const NAMES_A_PAGE = 200;
const RETRY_MS = 4000;
const CONSOLE_ROWS = 500;

const problem = ({ message }) => make("p.problem", message);

export async function readLog({ job, id }) {
  const { tables, error } = await ask(`select exit_code, stdout, stderr from logs where job = ${quote(job)} and id = ${quote(id)}`);
  return error ? { error } : records(tables[0])[0];
}

export function failureDetails({ job, id, attempts, worker, error }, log, opening = "") {
  const stream = (name) => log?.[name] && [make("h3", `The end of its ${name}`), make("pre", log[name])];
  return make("div.details",
    make("p.quiet", opening, count(attempts, "attempt"), worker && `, the last on ${worker}`, log?.exit_code ? `, with exit code ${log.exit_code}` : ""),
    log?.error && problem(log.error),
    error && make("pre", error),
    stream("stderr"),
    stream("stdout"),
    log && !log.error && make("p.quiet", "For more: ", command("task log", job, id)));
}

export class Failures {
  panel = new Panel("failures");
  #rows = [];
  #read;
  #restsUntil = 0;
  #opened;
  #log;
  #note;

  /** A name can pass to a new job, and after a retry as many tasks can fail as before. */
  static JOBS = `select job, submitted_at, failed, finished_at, retries, sum(failed) over () as all_failed, count(*) over () as all_jobs
from jobs left join (select name as job, sum(round) as retries from sys.job_names join sys.parts using (job) where round > 0 group by name) as retried using (job)
where failed > 0 order by state = 'running' desc, finished_at desc, submitted_at desc limit ${FAILED_JOBS_READ}`;

  /** Takes the rows of `JOBS`. It reads their failures again only if those rows have changed. */
  async follow(read, jobsAskedAt) {
    const counts = JSON.stringify(read.map((job) => [job.job, job.submitted_at, job.failed, job.finished_at, job.retries]));
    const listed = total(read, (job) => Math.min(job.failed, FAILURES_A_JOB));
    const cut = listed < read[0]?.all_failed ? `; ${listed} are listed` : "";
    this.#note = read.length ? `${count(read[0].all_failed, "task")} in ${count(read[0].all_jobs, "job")}${cut}` : "";
    this.panel.note.textContent = this.#note;
    if (counts === this.#read) return this.panel.confirm(jobsAskedAt);
    if (performance.now() < this.#restsUntil) return;
    const queries = read.map(({ job }) => Failures.#query(`job = ${quote(job)} and `));
    this.panel.query = queries.join(";\n") || Failures.#query("");
    const [began, askedAt] = [performance.now(), Date.now()];
    this.#restsUntil = Infinity;
    const { tables, error } = read.length ? await ask(this.panel.query) : { tables: [] };
    this.#restsUntil = performance.now() + REST_FACTOR * (performance.now() - began);
    this.#read = error ? undefined : counts;
    if (error) {
      this.panel.doubt();
      return this.panel.show(this.#note, problem(error));
    }
    this.#rows = tables.flatMap(records);
    this.panel.confirm(askedAt);
    // It is null if the reader has closed it.
    await this.#open(this.#opened === null ? null : (this.#rows.find(this.#isOpen) ?? this.#rows[0]));
  }

  #isOpen = ({ job, id }) => job === this.#opened?.job && id === this.#opened.id;

  static #query = (only) => `select job, id, attempts, worker, finished_at, error from tasks
where ${only}state = 'failed' order by finished_at desc limit ${FAILURES_A_JOB}`;

  async #open(task) {
    [this.#opened, this.#log] = [task, null];
    this.#draw();
    if (!task) return;
    const log = await readLog(task);
    if (this.#opened !== task) return;
    this.#log = log;
    this.#draw();
  }

  #draw() {
    const entry = (task) => {
      const isOpen = this.#isOpen(task);
      const line = make("button.line", { ariaExpanded: `${isOpen}`, onclick: () => this.#open(isOpen ? null : task) },
        make("span.quiet", task.finished_at && clock(moment(task.finished_at))),
        make("span.name.clip", make("span.quiet", `${task.job} / `), task.id),
        make("span.clip.bad", task.error));
      return [line, isOpen && failureDetails(task, this.#log)];
    };
    this.panel.show(this.#note, this.#rows.length ? this.#rows.map(entry) : empty("No task has failed."));
  }
}

export class Files {
  panel = new Panel("files");
  #asked = 0;

  /** Like the console, it answers a click and is not kept fresh. Its note gives the time of the answer. */
  constructor() {
    this.panel.confirm(Infinity);
  }

  async list(directory, after = "") {
    const where = `where directory = ${quote(directory)}` + (after && ` and path > ${quote(after)}`);
    const rows = await this.#ask(directory, `select path, null as size from directories ${where}
union all select path, size from files ${where}
order by path limit ${NAMES_A_PAGE}`);
    if (!rows) return;
    const entry = ({ path, size }) =>
      make("button.line", { onclick: () => (size === null ? this.list(path) : this.describe(path)) },
        make(size === null ? "i.folder" : "i.file"), make("span.clip", path.split("/").at(-1)), make("span.quiet", size !== null && bytes(size)));
    const next = rows.length === NAMES_A_PAGE && make("button", { onclick: () => this.list(directory, rows.at(-1).path) }, "Next page");
    this.#show(directory, rows.length ? rows.map(entry) : empty("Nothing is here."), next);
  }

  async describe(path) {
    const rows = await this.#ask(path, `select size, created_at, job, writer, version from files where path = ${quote(path)}`);
    if (!rows) return;
    const earlier = make("button", { onclick: () => this.#listVersions(path) }, "Earlier versions");
    if (!rows.length) return this.#show(path, empty("It has been moved or deleted."), earlier);
    const [{ size, created_at, job, writer, version }] = rows;
    const facts = { Size: count(size, "byte"), Written: new Date(1000 * moment(created_at)).toLocaleString("en-GB"), Job: job, Task: writer };
    const row = ([name, value]) => value && make("tr", make("td.quiet", name), make("td.fill.clip", value));
    this.#trace(path, version, [make("table", Object.entries(facts).map(row)), make("p.quiet", "To read it: ", command("fs get", path, "-")), earlier]);
  }

  async #listVersions(path) {
    const rows = await this.#ask(path, `select version, min(finished_at) as at from lineage where path = ${quote(path)}
group by version order by at desc limit ${NAMES_A_PAGE}`);
    const entry = ({ version, at }) =>
      make("button.line", { onclick: () => this.#follow({ path, version }) },
        make("i.file"), make("span.clip", version), make("span.quiet", new Date(1000 * moment(at)).toLocaleString("en-GB")));
    if (rows) this.#show(path, rows.length ? rows.map(entry) : empty("No task has read or written this path."));
  }

  /** Opens a version, which need not be a file any more. */
  #follow({ path, version, today }) {
    if (today) return this.describe(today);
    this.panel.query = "";
    this.#trace(path.startsWith("/") ? path : "/", version, make("p.quiet", `The version ${version} of ${path}`));
  }

  async #trace(path, version, facts, skipped = 0) {
    const number = ++this.#asked;
    const show = (lineage) => {
      if (number === this.#asked) this.#show(path, facts, make("div.lineage", lineage));
      return number === this.#asked;
    };
    const turn = () => this.#trace(path, version, facts, skipped + ROWS_A_PAGE);
    show(make("p.quiet", "Loading…"));
    await trace(version, skipped, { show, turn, follow: (row) => this.#follow(row), note: (query) => (this.panel.query = [this.panel.query, query].filter(Boolean).join(";\n")) });
  }

  /** Asks until it is answered. Returns nothing if something else has been asked for since. */
  async #ask(path, query) {
    const number = ++this.#asked;
    this.panel.query = query;
    for (;;) {
      const { tables, error } = await ask(query);
      if (number !== this.#asked) return;
      if (!error) return records(tables[0]);
      this.#show(path, problem(error));
      await new Promise((wake) => setTimeout(wake, RETRY_MS));
    }
  }

  #show(path, ...children) {
    const names = path.split("/").filter(Boolean);
    const crumb = (name, depth) => make("button", { onclick: () => this.list(`/${names.slice(0, depth).join("/")}`) }, name);
    this.panel.show(`as of ${clock(Date.now() / 1000)}`, make("nav.crumbs", ["root", ...names].map(crumb)), children);
    this.panel.body.scrollTop = 0;
  }
}

const EXAMPLES = {
  "Tasks by state": "select job, state, count(*) as tasks\nfrom tasks group by job, state order by job, state",
  "Running longest": "select job, task, attempt, worker, now() - started_at as running_for\nfrom leases order by started_at limit 10",
  "Slow workers": "select worker, count(*) as tasks, round(avg(run_ms)) as mean_ms\nfrom tasks where state = 'done' group by worker order by mean_ms desc limit 10",
  "Hot partitions": "select partition_id, ready, running, workers, messages, parked\nfrom partition_load order by ready + running desc limit 10",
  "All tables": "select distinct table_name, table_description from columns order by table_name",
};

export class Console {
  #text = make("textarea", { spellcheck: false, rows: 3, ariaLabel: "SQL", value: EXAMPLES["Running longest"] });
  #button = make("button.run", "Run");
  #note = make("span.note", "Ctrl+Enter runs it");
  #result = make("div.body.result");
  #running;

  constructor() {
    this.#button.onclick = () => (this.#running ? this.#running.abort() : this.#run());
    this.#text.onkeydown = ({ key, ctrlKey, metaKey }) => void (key === "Enter" && (ctrlKey || metaKey) && this.#run());
    const examples = Object.entries(EXAMPLES).map(([name, query]) => make("button", { onclick: () => this.open(query) }, name));
    document.getElementById("console").append(
      make("header", make("h2", "Console"), this.#note), this.#text, make("div.actions", this.#button, examples), this.#result);
  }

  open(query) {
    Object.assign(this.#text, { value: query, rows: Math.min(Math.max(query.split("\n").length, 3), 8) }).focus();
    this.#run();
  }

  async #run() {
    this.#running?.abort();
    const [running, began] = [(this.#running = new AbortController()), performance.now()];
    this.#button.textContent = "Stop";
    const { tables, error } = await ask(this.#text.value, running.signal);
    if (this.#running !== running) return;
    [this.#running, this.#button.textContent] = [null, "Run"];
    const rows = total(tables, (table) => table.rows.length);
    this.#note.textContent = running.signal.aborted ? "stopped" : `${count(rows, "row")} in ${whole(performance.now() - began)} ms`;
    const failure = error && !running.signal.aborted ? [problem(error)] : [];
    this.#result.replaceChildren(...failure, ...tables.flatMap(Console.#table));
  }

  static #table({ columns, rows }) {
    const cell = (tag) => (text, at) => make(`${tag}.${columns[at].kind}`, text ?? make("span.quiet", "null"));
    const lines = rows.slice(0, CONSOLE_ROWS).map((row) => make("tr", row.map(cell("td"))));
    const table = make("table", make("tr", columns.map(({ name }) => name).map(cell("th"))), lines);
    return rows.length > CONSOLE_ROWS ? [make("p.quiet", `The first ${CONSOLE_ROWS} of ${whole(rows.length)} rows:`), table] : [table];
  }
}
