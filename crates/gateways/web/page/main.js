// Keeps the page fresh, and says so when it is not.
//
// Two loops ask in turn. One reads the map of partitions, which answers even when they are down. The other
// reads all the rest in one transaction, so the whole page is one instant and costs the cluster one snapshot.
// Neither asks while the page is hidden, or before its last answer has come.

import * as day from "./day.js";
import { LOST_NODES, Panel, ask, duration, make, moment, records } from "./kit.js";
import * as live from "./panels.js";
import { Console, Failures, Files } from "./tools.js";

const REST_MS = 2000;
const SPANS = { "1 min": 60, "5 min": 300, "15 min": 900 };

const [failures, files, queryConsole] = [new Failures(), new Files(), new Console()];
const byId = (id) => document.getElementById(id);
let span = SPANS["5 min"];
let trouble = { down: [], weak: [] };
let misfit;
let absentHolders = [];
let lacksWorkers = false;
let lostNodes = [];
let hasWorkers = true;
/** Counting them takes the stores a while if they are many, so that is then done seldom. */
let volumes = { dueAt: 0 };

class Loop {
  answeredAt;
  error;
  #wake;

  /** `statements` gives what to ask each time, and `draw` takes a list of rows for each query, and the time of asking. */
  constructor(panels, statements, draw) {
    Object.assign(this, { panels, statements, draw });
    document.addEventListener("visibilitychange", () => this.hasten());
    this.#run();
  }

  get isStale() {
    return this.panels.some((panel) => panel.isStale);
  }

  hasten() {
    this.#wake?.();
  }

  async #run() {
    for (;;) {
      const began = Date.now();
      if (!document.hidden) await this.#refresh().catch((error) => this.#fail(error));
      // A cluster that is slow to answer is asked less often.
      const rest = Math.min(Math.max(REST_MS, 2 * (Date.now() - began)), 2 * REST_MS);
      await new Promise((wake) => setTimeout((this.#wake = wake), rest));
    }
  }

  async #refresh() {
    const askedAt = Date.now();
    const { tables, error } = await ask(this.statements());
    if (error) return this.#fail(error);
    [this.error, this.answeredAt] = [undefined, Date.now()];
    this.draw(tables.map(records), askedAt);
    for (const panel of this.panels) panel.confirm(askedAt);
    report();
  }

  #fail(error) {
    this.error = error;
    for (const panel of this.panels) panel.doubt();
    report();
  }
}

const { partitions: partitionsPanel, ...otherPanels } = live.panels;

const map = new Loop([partitionsPanel], () => live.PARTITIONS, ([partitions]) => (trouble = live.drawPartitions(partitions)));

const rest = new Loop(
  [...Object.values(otherPanels), ...day.panels],
  () => ["begin", live.NOW, live.activityQuery(span), live.jobsQuery(), live.WORKERS, live.EVENTS, Failures.JOBS, live.MISFITS, live.ABSENT_HOLDERS, LOST_NODES, live.TEAMS,
    ...(Date.now() < volumes.dueAt ? [] : [live.VOLUMES]), ...day.queriesIfDue(), "commit"].join(";\n"),
  ([[{ now }], activity, jobs, workers, events, failing, misfits, holders, lost, teams, ...seldom], askedAt) => {
    if (seldom.length >= 2) day.draw(now, ...seldom.splice(-2));
    const [counted] = seldom;
    if (counted?.length) volumes = { ...counted[0], dueAt: Date.now() + counted[0].volumes / 20 };
    [misfit] = misfits;
    absentHolders = holders.map(({ holder }) => holder);
    [lostNodes, hasWorkers] = [lost.map(({ node }) => node), workers.some(live.isPresent)];
    lacksWorkers = jobs.some(({ state }) => state === "running") && !hasWorkers;
    live.drawActivity(activity, moment(now), span, workers);
    live.drawJobs(jobs, moment(now));
    live.drawWorkers(workers);
    live.drawTeams(teams, rest.panels);
    live.drawEvents(events);
    failures.follow(failing, askedAt);
  },
);

function name(numbers, noun = "Partition") {
  const listed = numbers.slice(0, 8).join(", ") + (numbers.length > 8 ? ` and ${numbers.length - 8} more` : "");
  return numbers.length === 1 ? `${noun} ${listed} has` : `${noun}s ${listed} have`;
}

/** The page's condition: a class, a few words, and what to tell the reader. */
function judge() {
  const error = map.error ?? rest.error;
  if (error?.state === "401") return ["down", "signed out", error.message];
  if (map.error?.state === "unreachable") return ["down", "no answer", map.error.message];
  if (trouble.down.length && !map.error) {
    return ["down", "partition down", `${name(trouble.down)} no majority, so work waits. Bring the stores back; tablestack status says more.`];
  }
  if (map.isStale || rest.isStale) return ["weak", "stale", error?.message ?? "The cluster is slow to answer."];
  if (!map.answeredAt) return ["waiting", "connecting"];
  if (trouble.shortage) return ["down", "full", `${trouble.shortage}, so new work is refused. Remove jobs or files, or add stores.`];
  if (volumes.lost > 0) return ["down", "files lost", `${volumes.lost} of ${volumes.volumes} volumes have blocks that no holder has; tablestack status names the files.`];
  if (trouble.weak.length) return ["weak", "degraded", `${name(trouble.weak)} an election under way, or a replica that is missing, down or catching up.`];
  if (absentHolders.length) {
    return ["weak", "degraded", `${name(absentHolders, "Holder")} stopped answering. A large file cannot be read while all its holders are down; tablestack status says more.`];
  }
  if (volumes.weak > 0) return ["weak", "degraded", `${volumes.weak} of ${volumes.volumes} volumes are under-protected. The tables volumes and holders say more.`];
  if (lacksWorkers) return ["weak", "no workers", "A job is running, and there is no worker. Start one with tablestack worker."];
  if (misfit) {
    const others = misfit.jobs > 1 ? ` The table misfits lists ${misfit.jobs} jobs with such tasks.` : "";
    return ["weak", "a task fits no worker", `Task ${misfit.task} of job ${misfit.job} waits for a worker that fits: ${misfit.reason}.${others}`];
  }
  if (lostNodes.length) return ["weak", "workers lost", `${name(lostNodes, "Node")} stopped answering, and run${lostNodes.length === 1 ? "s" : ""} no tasks. The table workers says more.`];
  if (!hasWorkers && day.hasLostWorkers) return ["weak", "no workers", "Workers have been lost in the last day, and none is left. Start one with tablestack worker."];
  return ["well", "healthy"];
}

function report() {
  const [kind, words, notice] = judge();
  Object.assign(byId("health"), { className: `pill ${kind}`, textContent: words });
  document.querySelector("main").hidden = words === "signed out";
  Object.assign(byId("notice"), { className: kind, hidden: !notice });
  if (byId("notice").textContent !== (notice ?? "")) byId("notice").textContent = notice ?? "";
  const age = rest.answeredAt && `last answered ${duration((Date.now() - rest.answeredAt) / 1000)} ago`;
  byId("freshness").textContent = `${location.host} · ${rest.isStale ? age || "no answer yet" : "live"}`;
  document.title = kind === "well" ? "Tablestack" : `Tablestack: ${words}`;
}

function offerSpans() {
  const choose = (seconds) => {
    span = seconds;
    offerSpans();
    rest.hasten();
  };
  const button = ([label, seconds]) => make("button", { ariaPressed: `${seconds === span}`, onclick: () => choose(seconds) }, label);
  byId("span").replaceChildren(...Object.entries(SPANS).map(button));
}

Panel.onOpenInConsole = (query) => queryConsole.open(query);
offerSpans();
files.list("/");
setInterval(report, 1000);
