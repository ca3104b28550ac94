// The panels that follow the cluster by themselves. Each is a query, and a way to draw its rows.
//
// None of these queries reads a task's row, so they cost the same however many tasks there are.

import { Chart } from "./chart.js";
import { Panel, bytes, clock, count, duration, empty, make, moment, progressBar, quote, stateOf, total, whole, withCancelled } from "./kit.js";

/** Partitions close a second at their next tick, so the last ones are not yet whole. */
const UNFINISHED_SECONDS = 2;
/** A job's time left is judged by its progress in this long. */
const PACE_SECONDS = 30;
const MAX_JOBS = 50;
const MAX_CELLS = 2500;
const MAX_STORES_LISTED = 24;
/** Stores are asked one after another, so a replica that keeps up may still seem a few entries behind. */
const LAGGING = 100;

export const NOW = "select now() as now";

/**
 * A worker's name is `node/number.token`. A restart changes the token, and the loss of its leases adds `-1`, `-2` and so on.
 * Its old names are left out.
 */
export const WORKERS = `select state, slots, busy, count(*) as workers, string_agg(worker, chr(10) order by worker) as names
from (select *, bool_or(state = 'active') over (partition by node) as is_back,
    row_number() over (partition by regexp_replace(worker, '-[0-9]+$', '') order by length(worker) desc, worker desc) as rebirth,
    row_number() over (partition by regexp_replace(worker, '[.][^.]*$', '') order by since desc) as start
  from workers) as w
where rebirth = 1 and not (state = 'lost' and (is_back or start > 1)) group by state, slots, busy`;

const search = make("input", { type: "search", placeholder: "Find a job", ariaLabel: "Find a job" });

export const jobsQuery = () => `select job, state, paused, tasks, sealed, expected_tasks, done, running, failed, skipped, cancelled,
  submitted_at, finished_at, submitter_lost, sum(case when state = 'running' and not paused then 1 else 0 end) over () as all_running, count(*) over () as all_jobs
from jobs ${search.value && `where strpos(lower(job), lower(${quote(search.value)})) > 0 `}order by state = 'running' desc, submitted_at desc limit ${MAX_JOBS}`;

export const TEAMS = "select team, weight, slots, max_slots, directory, max_bytes, is_full from teams order by slots desc, team";

export const MISFITS = "select job, task, reason, count(*) over () as jobs from misfits order by job limit 1";

export const ABSENT_HOLDERS = "select holder from holders where condition in ('silent', 'dead') order by holder";

export const VOLUMES = `select count(*) as volumes, count(*) filter (where under_protected) as weak, count(*) filter (where lost) as lost
from volumes`;

export const EVENTS = `select at, kind, subject, detail, partition_id
from events where kind <> 'directory_spread' order by at desc limit 30`;

export const PARTITIONS = `select p.partition_id, p.kind, p.leader,
  string_agg(r.node || ' ' || r.role, ',' order by r.node) as replicas,
  count(*) filter (where r.voter and r.role in ('leader', 'follower', 'candidate')) as voting,
  p.voters, p.lacks_copies, p.moving_to, max(r.missing) as lag,
  min(r.node || ' is short of ' || r.short_of) as shortage
from partitions p join replicas r on r.partition_id = p.partition_id
group by p.partition_id, p.kind, p.leader, p.voters, p.lacks_copies, p.moving_to
order by p.partition_id`;

export const activityQuery = (seconds) => `select at, sum(done) as done, sum(messages) as messages, sum(busy) as busy
from activity where at > now() - interval '${seconds + 5} seconds'
group by at order by at`;

export const panels = Object.fromEntries(
  ["tasks", "messages", "slots", "jobs", "workers", "partitions", "events"].map((id) => [id, new Panel(id)]),
);
panels.jobs.note.after(search);
panels.workers.query = WORKERS;
panels.partitions.query = PARTITIONS;
panels.events.query = EVENTS;

const charts = { done: new Chart(panels.tasks), messages: new Chart(panels.messages), busy: new Chart(panels.slots) };
export const isPresent = ({ state }) => ["active", "set aside", "draining"].includes(state);

export function drawActivity(rows, now, seconds, workers) {
  const first = Math.floor(now) - UNFINISHED_SECONDS - seconds;
  const bySecond = new Map(rows.map((row) => [moment(row.at), row]));
  const slots = total(workers.filter(isPresent), (row) => row.workers * row.slots);
  const share = (busy) => (slots ? `${Math.min(Math.round((100 * busy) / slots), 100)}% of ${whole(slots)}` : "no workers");
  for (const [column, chart] of Object.entries(charts)) {
    const values = Array.from({ length: seconds + 1 }, (_, at) => bySecond.get(first + at)?.[column] ?? 0);
    chart.panel.query = activityQuery(seconds);
    chart.draw(first, values, column === "busy" && share);
  }
}

/** For each running job, how many of its tasks had ended at some recent moments. */
let paces = new Map();
/** Marks what rests on the submitter's estimate. */
const about = (job) => (!job.sealed && job.expected_tasks !== null ? "about " : "");

export function drawJobs(jobs, now) {
  panels.jobs.query = jobsQuery();
  const earlier = paces;
  paces = new Map();
  const timing = (job) => {
    const [began, ended] = [moment(job.submitted_at), job.done + job.failed + job.skipped + job.cancelled];
    if (job.state !== "running") return job.finished_at ? `took ${duration(moment(job.finished_at) - began)}` : "";
    if (job.paused) return "";
    if (job.submitter_lost) return make("span.bad", "submitter lost");
    const recent = (earlier.get(job.job + began) ?? []).filter(({ at }) => at > now - PACE_SECONDS);
    paces.set(job.job + began, [...recent, { at: now, ended }]);
    const since = recent[0]?.at < now - 5 ? recent[0] : { at: began, ended: 0 };
    const pace = (ended - since.ended) / (now - since.at);
    if (job.expected_tasks === null) return make("span.quiet", "still growing");
    return pace > 0 ? `${about(job)}${duration((job.expected_tasks - ended) / pace)} left` : "none ended lately";
  };
  const row = (job) => {
    const all = job.expected_tasks ?? job.tasks;
    return make("tr",
      make("td.name", { title: job.job }, make("a", { href: `job#${new URLSearchParams({ name: job.job })}` }, job.job)),
      make("td", make(`span.pill.${stateOf(job)}`, stateOf(job))),
      make("td.fill", progressBar(withCancelled(job), all)),
      make("td.number.counts", whole(job.done), make("span.quiet", ` / ${about(job)}${whole(all)}`)),
      make("td.number.counts.bad", job.failed > 0 && `${whole(job.failed)} failed`),
      make("td.number.timing", timing(job)));
  };
  const { all_running = 0, all_jobs = 0 } = jobs[0] ?? {};
  const note = `${whole(all_running)} running` + (all_jobs > jobs.length ? `; ${jobs.length} of ${count(all_jobs, "job")} are listed` : "");
  panels.jobs.show(note, jobs.length ? make("table", jobs.map(row)) : empty(search.value ? "No job has that in its name." : "No jobs yet. Start one with tablestack run."));
}

/** A square for each worker, the busiest first. With very many, each stands for several. */
export function drawWorkers(groups) {
  const load = (group) => (isPresent(group) ? group.busy / group.slots : -1);
  const shown = groups.filter(({ state }) => state !== "left").sort((a, b) => load(b) - load(a));
  const all = total(shown, (group) => group.workers);
  const each = Math.ceil(all / MAX_CELLS);
  const cells = shown.flatMap((group) => {
    const names = group.names.split("\n");
    const title = (at) => `${names[at * each]}${each > 1 ? " and others" : ""}: ${group.state}, with ${group.busy} of ${group.slots} slots busy`;
    // A class cannot have a space.
    const cell = (_, at) => make(`i.${group.state.replaceAll(" ", "-")}`, { title: title(at), style: { "--load": `${Math.round(100 * Math.max(load(group), 0))}%` } });
    return Array.from({ length: Math.ceil(group.workers / each) }, cell);
  });
  const side = Math.min(Math.max(Math.floor(Math.sqrt(44_000 / cells.length)), 4), 30);
  const tally = (state) => total(shown.filter((group) => group.state === state), (group) => group.workers);
  const note = ["active", "set aside", "draining", "lost"].filter(tally).map((state) => `${whole(tally(state))} ${state}`).join(", ");
  const legend = make("p.legend", "idle", make("i.ramp"), "full", each > 1 && make("span", `a square is ${each} workers`));
  const grid = make("div.cells", { style: { "--side": `${side}px` } }, cells);
  panels.workers.show(note, all ? [grid, legend] : empty("No workers. Start one with tablestack worker."));
}

/** A cluster without teams has no panel for them. It joins the `live` ones when it is first needed. */
export function drawTeams(teams, live) {
  if (!panels.teams && teams.length) {
    panels.partitions.element.before(make("section", { id: "teams", ariaLabel: "Teams" }));
    live.push((panels.teams = new Panel("teams")));
    panels.teams.query = TEAMS;
  }
  const room = ({ directory, max_bytes, is_full }) =>
    directory && max_bytes !== null && make(is_full ? "span.bad" : "span.quiet", `${is_full ? "full at" : "up to"} ${bytes(max_bytes)}`);
  const row = (team) =>
    make("tr",
      make("td.name", { title: team.team }, team.team),
      make("td.number.quiet", `weight ${whole(team.weight)}`),
      make("td.number.counts", whole(team.slots), make("span.quiet", team.max_slots === null ? " slots" : ` of ${count(team.max_slots, "slot")}`)),
      make("td.fill.clip", team.directory ?? ""),
      make("td.number", room(team) || ""));
  panels.teams?.show(count(teams.length, "team"), make("table", teams.map(row)));
}

export function drawEvents(events) {
  const row = ({ at, kind, subject, detail, partition_id }) => {
    const words = kind === "election" ? `${subject} leads partition ${partition_id}` : [subject, detail].filter(Boolean).join(": ");
    return make("tr", { title: words },
      make("td.quiet", clock(moment(at))),
      make(`td.kind.${kind}`, kind.replaceAll("_", " ")),
      make("td.fill.clip", words));
  };
  panels.events.show("", events.length ? make("table", events.map(row)) : empty("Nothing has happened yet."));
}

/** The stores' names, in order. */
let ranks = [];

/** Returns the numbers of the partitions that are down, those that lack a replica or a leader, and any shortage. */
export function drawPartitions(partitions) {
  const stores = new Map();
  for (const partition of partitions) {
    partition.replicas = partition.replicas.split(",").map((replica) => replica.split(" "));
    partition.health = 2 * partition.voting <= partition.voters ? "down"
      : !partition.leader || partition.voting < partition.voters || partition.lacks_copies ? "weak" : "well";
    for (const [node, role] of partition.replicas) {
      const store = stores.get(node) ?? stores.set(node, { node, leads: 0, isUp: false }).get(node);
      store.leads += node === partition.leader;
      store.isUp ||= role !== "down";
    }
  }
  ranks = [...stores.keys()].sort((a, b) => numberOf(a) - numberOf(b));
  const listed = [...stores.values()].sort((a, b) => a.isUp - b.isUp || numberOf(a.node) - numberOf(b.node));
  const chips = listed.slice(0, MAX_STORES_LISTED).map(({ node, leads, isUp }) =>
    make("span.chip", dot(node, isUp ? "leader" : "down"), node, isUp ? make("span.quiet", `leads ${leads}`) : make("span.bad", "down")));
  const more = listed.length > chips.length && make("span.quiet", `and ${listed.length - chips.length} more`);
  const key = make("span.key", dot("", "leader"), "leader", dot("", "follower"), "follower", dot("", "recovering"), "catching up");
  const note = `${whole(partitions.length)} on ${count(stores.size, "store")}`;
  panels.partitions.show(note, make("div.chips", chips, more, key), make("div.tiles", partitions.map(tile)));
  const that = (health) => partitions.filter((it) => it.health === health).map((it) => it.partition_id);
  return { down: that("down"), weak: that("weak"), shortage: partitions.find((it) => it.shortage)?.shortage };
}

function tile({ partition_id, kind, leader, replicas, lag, health, moving_to }) {
  const title = [...replicas.map((replica) => replica.join(": ")), moving_to && `moving to ${moving_to}`].filter(Boolean).join("\n");
  return make(`div.tile.${health}`, { title },
    make("div", make("span", make("b", `${partition_id}`), make("span.quiet", ` ${kind}`)), make("span.dots", replicas.map(([node, role]) => dot(node, role)))),
    make("div", make("span.clip", health === "down" ? "no majority" : (leader ?? "electing")),
      health !== "down" && make(lag > LAGGING ? "span.lagging" : "span.quiet", moving_to ? "moving" : `lag ${whole(lag ?? 0)}`)));
}

const numberOf = (node) => Number(node.match(/\d+$/)?.[0] ?? 0);

/** Each store has a hue of its own, and none has red, which means trouble. */
function dot(node, role) {
  const hue = 130 + ((125 + (205 * ranks.indexOf(node)) / ranks.length) % 205);
  return make(`i.dot.${role}`, { style: node ? { "--store": `oklch(0.66 0.15 ${hue})` } : {} });
}
