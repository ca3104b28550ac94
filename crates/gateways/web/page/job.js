// One job's page. The job's name follows the # of the address.
//
// The progress comes from the job's own row, which costs the same at any size. The other panels take a pass over the
// job's tasks, so they rest between passes, and read only one partition of a large job.

import * as details from "./steps.js";
import { LOST_NODES, Panel, ask, bytes, clock, command, duration, make, moment, progressBar, quote, records, stateOf, whole, withCancelled } from "./kit.js";
import { Console } from "./tools.js";

const REST_MS = 2000;
/** The page rests this many times as long as a pass took. */
const REST_FACTOR = 10;
/** A job with more tasks is sampled. */
const MOST_READ = 1_000_000;

const name = new URLSearchParams(location.hash.slice(1)).get("name") ?? "";
const job = quote(name);
const byId = (id) => document.getElementById(id);
const progress = new Panel("progress");
const queryConsole = new Console();

progress.query = `select state, paused, tasks, sealed, expected_tasks, done, running, failed, skipped, cancelled, file_bytes,
  submitted_at, submitted_by, coalesce(finished_at, now()) as until, submitter_lost, error
from jobs where job = ${job}`;
const MISFIT = `select task, reason from misfits where job = ${job}`;
const LARGEST_PART = `select p.partition_id, p.tasks from sys.job_names n join sys.parts p using (job)
where n.name = ${job} order by p.tasks desc limit 1`;

/** What the job's row said when its tasks were last read. */
let read;
let restsUntil = 0;
const taskPanels = Object.values(details.panels);

function notify(kind, ...parts) {
  const [notice, fresh] = [byId("notice"), make("p", parts)];
  Object.assign(notice, { className: kind, hidden: !parts.length });
  if (notice.textContent !== fresh.textContent) notice.replaceChildren(...fresh.childNodes);
}

function drawProgress(row, misfit, lost) {
  Object.assign(byId("state"), { className: `pill ${stateOf(row)}`, textContent: stateOf(row) });
  const all = row.expected_tasks ?? row.tasks;
  const others = ["running", "failed", "skipped", "cancelled"].filter((state) => row[state] > 0).map((state) => `, ${whole(row[state])} ${state}`);
  const began = moment(row.submitted_at);
  const note = `submitted at ${clock(began)}${row.submitted_by ? ` by ${row.submitted_by}` : ""} · ${duration(moment(row.until) - began)} · ${bytes(row.file_bytes)} written`;
  const rest = `of ${row.sealed ? "" : "about "}${whole(all)} done${others.join("")}`;
  progress.show(note, make("div.headline", make("strong", whole(row.done)), make("span.quiet", rest)), progressBar(row, all));
  if (row.error) notify("down", row.error);
  else if (row.submitter_lost) notify("down", "Its submitter has gone silent. To see how to resume it: ", command("job show", name));
  else if (misfit) notify("weak", `Task ${misfit.task} waits for a worker that fits: ${misfit.reason}.`);
  else if (row.state === "running" && lost.length) notify("weak", `Workers are lost on ${lost.slice(0, 8).map(({ node }) => node).join(", ")}${lost.length > 8 ? " and others" : ""}.`);
  else notify("");
}

async function readTasks(row, largest, rowAskedAt) {
  const key = JSON.stringify(row);
  if (key === read) return taskPanels.forEach((panel) => panel.confirm(rowAskedAt));
  if (performance.now() < restsUntil) return;
  const [began, askedAt] = [performance.now(), Date.now()];
  restsUntil = Infinity;
  const isSampled = row.tasks > MOST_READ && largest?.tasks < row.tasks;
  const sample = isSampled && { partition: largest.partition_id, share: largest.tasks / row.tasks };
  const isRead = await details.refresh(name, sample, { began: moment(row.submitted_at), until: moment(row.until) }).catch(() => false);
  read = isRead ? key : undefined;
  for (const panel of taskPanels) isRead ? panel.confirm(askedAt) : panel.doubt();
  restsUntil = performance.now() + (isRead ? REST_FACTOR * (performance.now() - began) : 0);
}

async function refresh() {
  const askedAt = Date.now();
  const slow = setInterval(() => progress.isStale && byId("notice").hidden && notify("weak", "The cluster is slow to answer."), 1000);
  const { tables, error } = await ask(["begin", progress.query, MISFIT, LARGEST_PART, LOST_NODES, "commit"].join(";\n"));
  clearInterval(slow);
  if (error) {
    for (const panel of [progress, ...taskPanels]) panel.doubt();
    document.querySelector("main").hidden ||= error.state === "401";
    return notify("down", error.message);
  }
  const [[row], [misfit], [largest], lost] = tables.map(records);
  document.querySelector("main").hidden = byId("state").hidden = !row;
  if (!row) return notify("down", `There is no job named ${name}.`);
  drawProgress(withCancelled(row), misfit, lost);
  progress.confirm(askedAt);
  readTasks(row, largest, askedAt);
}

Panel.onOpenInConsole = (query) => queryConsole.open(query);
addEventListener("hashchange", () => location.reload());
byId("name").textContent = name;
document.title = `${name} · Tablestack`;
for (;;) {
  if (!document.hidden) await refresh();
  await new Promise((wake) => setTimeout(wake, REST_MS));
}
