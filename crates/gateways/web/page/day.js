// The last day's load. It changes slowly, so it is read seldom, and its note gives the time of the answer.

import { Chart } from "./chart.js";
import { Panel, clock, count, moment, total, whole } from "./kit.js";

const MINUTES = 24 * 60;
const REST_MS = 30_000;

const panel = new Panel("day");
const dayAndMinute = new Intl.DateTimeFormat("en-GB", { weekday: "short", hour: "2-digit", minute: "2-digit" });
const chart = new Chart(panel, 60, (seconds) => dayAndMinute.format(seconds * 1000));
panel.query = `select at, sum(slot_seconds) / 60 as busy, sum(tasks_done) as done, sum(tasks_failed) as failed
from history where at > now() - interval '1 day' group by at order by at`;
const LOST = "select count(*) as minutes from node_history where at > now() - interval '1 day' and condition = 'lost'";

/** The view `workers` forgets a lost worker after ten minutes. */
export let hasLostWorkers = false;

let dueAt = 0;

export const queriesIfDue = () => (Date.now() < dueAt ? [] : [panel.query, LOST]);

/** It is as fresh as is meant while the questions with which it is asked are answered. */
export const panels = [panel];

export function draw(now, minutes, [lost]) {
  dueAt = Date.now() + REST_MS;
  hasLostWorkers = lost.minutes > 0;
  const first = 60 * (Math.floor(moment(now) / 60) - MINUTES);
  const byMinute = new Map(minutes.map((row) => [moment(row.at), row.busy]));
  const values = Array.from({ length: MINUTES + 1 }, (_, at) => byMinute.get(first + 60 * at) ?? 0);
  const tasks = `${count(total(minutes, (row) => row.done), "task")} done, ${whole(total(minutes, (row) => row.failed))} failed`;
  chart.draw(first, values, () => `busy slots, as the mean of the busiest minute · ${tasks}`, Math.max(...values));
  panel.note.textContent = `as of ${clock(moment(now))}`;
}
