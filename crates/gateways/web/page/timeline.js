// The panels of a job's page that say what held it up. They read the same views as `tablestack job explain`.

import { Panel, brief, command, count, empty, make, moment, quote, whole } from "./kit.js";

const MAX_ROWS = 20;
/** The columns of `critical_path`, in the order of time, with their classes and their words. */
const PHASES = [
  ["retries_ms", "retrying", "earlier attempts"],
  ["slots_ms", "waiting", "waiting for slots"],
  ["inputs_ms", "fetching", "fetching"],
  ["work_ms", "working", "working"],
  ["commit_ms", "saving", "saving"],
];

export const panels = Object.fromEntries(["timeline", "stragglers", "retries"].map((id) => [id, new Panel(id)]));

export const queries = (name) => ({
  timeline: `select *, count(*) over () as tasks from critical_path where job = ${quote(name)}
order by finished_at - ready_at desc limit ${MAX_ROWS}`,
  stragglers: `select *, count(*) over () as tasks from stragglers where job = ${quote(name)}
order by has_peers desc, run_ms - usual_ms desc limit ${MAX_ROWS}`,
  retries: `select task, attempt, worker, outcome, error, started_at, finished_at, count(*) over () as attempts
from attempts where job = ${quote(name)} and outcome <> 'done' order by finished_at - started_at desc limit ${MAX_ROWS}`,
});

const cut = (rows, all, noun) => (all > rows.length ? `the longest ${rows.length} of ${count(all, noun)}, ` : "");
const heading = (...names) => make("tr", names.map((name) => make("th", name)));
const cell = (text) => make("td.name.whole", text);

export function draw([path, stragglers, retries], { name, began, until }, note) {
  drawTimeline(path, stragglers, retries, began, until, cut(path, path[0]?.tasks, "task") + note);
  const straggler = ({ task, worker, attempt, run_ms, usual_ms, has_peers }) =>
    make("tr", cell(task), cell(worker), make("td", whole(attempt)), make("td.bad", brief(run_ms / 1000)), make("td.quiet", brief(usual_ms / 1000), !has_peers && " in other steps"));
  const all = make("p.quiet", "All of them: ", command("job explain", name));
  panels.stragglers.show(cut(stragglers, stragglers[0]?.tasks, "task") + note,
    stragglers.length ? [make("table", heading("task", "worker", "attempt", "took", "usually"), stragglers.map(straggler)), all] : empty("No task took far longer than its like."));
  const retry = ({ task, attempt, worker, outcome, error, started_at, finished_at }) =>
    make("tr", cell(task), make("td", whole(attempt)), cell(worker), make("td", brief(moment(finished_at) - moment(started_at))),
      make("td.fill.clip.bad", { title: error ?? outcome }, error ?? outcome));
  panels.retries.show(cut(retries, retries[0]?.attempts, "attempt") + note,
    retries.length ? make("table", heading("task", "attempt", "worker", "took", "why it ended"), retries.map(retry)) : empty("No attempt has failed."));
}

/** Each row is a bar on one axis, from the job's submission to its end. */
function drawTimeline(path, stragglers, retries, began, until, note) {
  const span = Math.max(until, ...path.map((task) => moment(task.finished_at))) - began || 1;
  const share = (seconds) => `${(100 * seconds) / span}%`;
  const row = (task, worker, from, pieces) => {
    const piece = ([kind, words, seconds]) => seconds > 0 && make(`i.${kind}`, { title: `${words}: ${brief(seconds)}`, style: { width: share(seconds) } });
    const bar = make("div.bar.phases", make("i", { style: { width: share(from - began), background: "none" } }), pieces.map(piece));
    return make("tr", cell(task), make("td.quiet.counts", worker), make("td.fill", bar));
  };
  const group = (title, rows) => rows.length > 0 && [make("tr", make("th", { colSpan: 3 }, title)), rows];
  const onPath = (it) => row(it.task, it.worker, moment(it.ready_at), PHASES.map(([column, kind, words]) => [kind, words, it[column] / 1000]));
  const straggler = (it) => row(it.task, it.worker, moment(it.started_at), [["straggling", `attempt ${it.attempt}`, it.run_ms / 1000]]);
  const retry = (it) => row(it.task, it.worker, moment(it.started_at), [["retrying", it.outcome, moment(it.finished_at) - moment(it.started_at)]]);
  const axis = make("tr", make("td"), make("td.counts"), make("td", make("div.times", [0, 1, 2, 3, 4].map((at) => make("span", at ? brief((at * span) / 4) : "0")))));
  const legend = make("p.legend.phases", [...PHASES, [null, "straggling", "straggling"]].map(([, kind, words]) => make("div", make(`i.swatch.${kind}`), words)));
  const rows = [
    group("Critical path", path.toSorted((a, b) => a.position - b.position).map(onPath)),
    group("Stragglers", stragglers.map(straggler)),
    group("Attempts that did not succeed", retries.map(retry)),
  ];
  panels.timeline.show(note, path.length ? [legend, make("table", axis, rows)] : empty("No task has started."));
}
