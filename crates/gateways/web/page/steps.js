// The panels of a job's page that read its tasks: steps, failures, waits and memory.

import { Panel, ask, brief, bytes, clock, command, count, duration, empty, make, progressBar, quote, records, total, whole } from "./kit.js";
import * as timeline from "./timeline.js";
import { failureDetails, readLog } from "./tools.js";

const MAX_STEPS = 100;
const MAX_ERRORS = 20;
/** The parts of a done task's time: from which column of `tasks` to which. */
const PHASES = {
  waiting: ["ready_at", "leased_at"],
  fetching: ["leased_at", "started_at"],
  working: ["started_at", "ended_at"],
  saving: ["ended_at", "finished_at"],
};
const STATES = ["done", "running", "failed", "skipped", "cancelled"];

export const panels = { ...Object.fromEntries(["steps", "failures", "waits", "memory"].map((id) => [id, new Panel(id)])), ...timeline.panels };

const stepsQuery = (where) => `select step, count(*) as tasks,
${STATES.map((state) => `  count(*) filter (where state = '${state}') as ${state}`).join(",\n")},
${Object.entries(PHASES).map(([phase, [from, to]]) => `  avg(date_part('epoch', ${to} - ${from})) filter (where state = 'done') as ${phase}`).join(",\n")}
from tasks where ${where} group by step order by min(started_at), step limit ${MAX_STEPS}`;

/** Errors that differ only in paths and numbers count as one. Skipped and cancelled tasks come last, since one can fail its job too. */
const failuresQuery = (where) => `select step, ltrim(regexp_replace(regexp_replace(' ' || error, '([^A-Za-z0-9])/[^ ]+', '\\1/…', 'g'), '[0-9]+', '…', 'g')) as kind,
  min(error) as example, count(*) as variants, sum(tasks) as tasks, min(id) as id, count(*) over () as kinds
from (select step, error, count(*) as tasks, min(id) as id from tasks where ${where} and state = 'failed' group by step, error
  union all select step, 'skipped', count(*), min(id) from tasks where ${where} and state = 'skipped' group by step
  union all select step, 'cancelled', count(*), min(id) from tasks where ${where} and state = 'cancelled' group by step) as errors
group by 1, 2 order by bool_and(error in ('skipped', 'cancelled')), 5 desc, 1, 2 limit ${MAX_ERRORS}`;

const waitsQuery = (where) => `select waits_for, count(*) as tasks, min(id) as id
from tasks where ${where} and waits_for is not null group by waits_for order by tasks desc`;

const memoryQuery = (where) => `select step, count(*) as attempts, max(memory_mb) as asked_mb,
  min(memory_mb) as least_mb,
  avg(peak_memory_bytes) as mean, max(peak_memory_bytes) as most, max(peak_memory_bytes::float8 / nullif(memory_mb, 0)) as most_a_mb
from attempts where ${where} and peak_memory_bytes is not null group by step order by min(started_at) limit ${MAX_STEPS}`;

/** Draws them all from one snapshot, and returns whether it could. A `sample` names the one partition to read. Failures and the timeline are never sampled. */
export async function refresh(name, sample, span) {
  const all = `job = ${quote(name)}`;
  const some = sample ? `${all} and partition_id = ${sample.partition}` : all;
  const queries = { steps: stepsQuery(some), failures: failuresQuery(all), waits: waitsQuery(some), memory: memoryQuery(some), ...timeline.queries(name) };
  const { tables, error } = await ask(["begin", ...Object.values(queries), "commit"].join(";\n"));
  for (const [id, query] of Object.entries(queries)) panels[id].query = query;
  if (error) {
    panels.steps.note.textContent = error.message;
    return false;
  }
  const [steps, failures, waits, memory, ...delays] = tables.map(records);
  const when = `as of ${clock(Date.now() / 1000)}`;
  const note = sample ? `a sample of ${Math.round(100 * sample.share)}% of the tasks, ${when}` : when;
  drawSteps(steps, note);
  drawWaits(waits, name, note);
  drawMemory(memory, note);
  timeline.draw(delays, { name, ...span }, when);
  latest = { failures, name, note: failures[0]?.kinds > MAX_ERRORS ? `${MAX_ERRORS} of ${count(failures[0].kinds, "kind")}, ${when}` : when };
  while (!(await drawFailures()));
  return true;
}

const heading = (...names) => make("tr", names.map((name, at) => make(at && name ? "th.number" : "th", name)));

function drawSteps(steps, note) {
  const phases = Object.keys(PHASES);
  // A worker's clock can be a little off the cluster's.
  const spent = (step, phase) => Math.max(step[phase], 0);
  const most = Math.max(...steps.map((step) => step.done * total(phases, (phase) => spent(step, phase))));
  const row = (step) => {
    const part = (phase) => spent(step, phase) > 0 && make(`i.${phase}`, { style: { width: `${(100 * step.done * spent(step, phase)) / most}%` } });
    return make("tr",
      make("td.name", { title: step.step }, step.step),
      make("td.half", progressBar(step, step.tasks)),
      make("td.number", whole(step.done), make("span.quiet", ` / ${whole(step.tasks)}`), step.failed > 0 && make("span.bad", `, ${whole(step.failed)} failed`),
        ["skipped", "cancelled"].map((state) => step[state] > 0 && make("span.quiet", `, ${whole(step[state])} ${state}`))),
      phases.map((phase) => make("td.number", step[phase] !== null && brief(spent(step, phase)))),
      make("td.half", make("div.bar.phases", phases.map(part))));
  };
  const names = make("tr", make("th", "step"), make("th"), make("th.number", "done"),
    phases.map((phase) => make("th.number.phases", { title: `The mean from ${PHASES[phase].join(" to ")}` }, make(`i.swatch.${phase}`), phase)),
    make("th", "time of all its tasks"));
  const cut = steps.length === MAX_STEPS ? `the first ${MAX_STEPS}, ` : "";
  panels.steps.show(cut + note, steps.length ? make("table", names, steps.map(row)) : empty("It has no tasks yet."));
}

function drawWaits(waits, name, note) {
  const entry = ({ waits_for, tasks, id }) =>
    make("div.wait", make("p", make("span.name", count(tasks, "task")), ` for ${waits_for === "tasks" ? "other tasks" : waits_for}`), make("p.quiet", command("task explain", name, id)));
  panels.waits.show(note, waits.length ? waits.map(entry) : empty("No task waits."));
}

function drawMemory(steps, note) {
  const asked = (step) => step.asked_mb * 2 ** 20;
  const megabytes = (size) => `${whole(size / 2 ** 20)} MB`;
  const row = (step) => {
    const share = Math.round((100 * step.most_a_mb) / 2 ** 20);
    const bar = step.asked_mb && make("div.bar", { title: `At most ${bytes(step.most)}` }, make(share >= 90 ? "i.weak" : "i.done", { style: { width: `${Math.min(share, 100)}%` } }));
    return make("tr",
      make("td.name", { title: step.step }, step.step),
      [whole(step.attempts), step.asked_mb ? megabytes(asked(step)) : "no limit", megabytes(step.mean), megabytes(step.most)].map((text) => make("td.number", text)),
      make("td.fill", bar),
      make("td.number", step.asked_mb && `${share}%${step.least_mb < step.asked_mb ? " of its own limit, in the tightest attempt" : ""}`));
  };
  const names = heading("step", "attempts", "asked for", "mean peak", "highest peak", "", "used");
  const cut = steps.length === MAX_STEPS ? `the first ${MAX_STEPS}, ` : "";
  panels.memory.show(cut + note, steps.length ? make("table", names, steps.map(row)) : empty("No program or function has run for long enough to be measured."));
}

/** The failure that is open, by its step and kind. It is null if the reader has closed it. */
let opened;
/** The failures that were read last. */
let latest;
const keyOf = ({ step, kind }) => JSON.stringify([step, kind]);

/** Returns false if a click or a newer answer has overtaken it. */
async function drawFailures() {
  const [wanted, { failures, name, note }] = [opened, latest];
  const open = opened === null ? null : (failures.find((it) => keyOf(it) === opened) ?? failures[0]);
  const example = open && (await readExample(name, open.id));
  if (opened !== wanted || failures !== latest.failures) return false;
  const toggle = (failure) => {
    opened = failure === open ? null : keyOf(failure);
    drawFailures();
  };
  const entry = (failure) => [
    make("button.line.group", { ariaExpanded: `${failure === open}`, onclick: () => toggle(failure) },
      make("span.quiet", count(failure.tasks, "task")), make("span.name.clip", failure.step), make("span.clip.bad", { title: failure.example }, failure.variants > 1 ? failure.kind : failure.example)),
    failure === open && example,
  ];
  panels.failures.show(note, failures.length ? failures.map(entry) : empty("No task has failed."));
  return true;
}

async function readExample(job, id) {
  const query = `select job, id, attempts, worker, error from tasks where job = ${quote(job)} and id = ${quote(id)}`;
  const [{ tables }, log] = await Promise.all([ask(query), readLog({ job, id })]);
  const [task] = tables.flatMap(records);
  return task && failureDetails(task, log, `Task ${id} had `);
}
