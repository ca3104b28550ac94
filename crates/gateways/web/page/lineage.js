// The lineage of one version of a file, in the file browser.
//
// The walks are quick. To find where each version lies today takes a pass over all files, so that is filled in afterwards.

import { ask, make, quote, records, whole } from "./kit.js";

export const ROWS_A_PAGE = 200;

const side = (view, access, version, skipped) => `select depth, job, task, path, version, gap, command, count(*) over () as all_rows
from ${view} where origin = ${quote(version)} and (access = '${access}' or gap = 'changed')
order by depth, job, task, path limit ${ROWS_A_PAGE} offset ${skipped}`;

/** It calls `show` with each better answer, which returns false once something else is shown. `note` is told the queries. */
export async function trace(version, skipped, { show, turn, follow, note }) {
  const walks = [side("ancestors", "read", version, skipped), side("descendants", "wrote", version, skipped)].join(";\n");
  note(walks);
  const { tables, error } = await ask(`begin;\n${walks};\ncommit`);
  if (error) return show(make("p.problem", error.message));
  const [up, down] = tables.map(records);
  const files = [...up, ...down].filter(({ path }) => path.startsWith("/"));
  const link = (it) =>
    make("button.line", { title: `${it.path}\n${it.command ?? ""}`, onclick: () => follow(it) },
      make("span.quiet", `${it.depth}`), make("span.clip", place(it)), make("span.quiet.clip", `${it.job} · ${it.task}`));
  const list = (title, rows) => [
    make("h3", title, rows[0]?.all_rows > rows.length && `: ${whole(skipped + 1)} to ${whole(skipped + rows.length)} of ${whole(rows[0].all_rows)}`),
    rows.length ? rows.map(link) : make("div.quiet", skipped ? "Nothing more." : "Nothing is recorded of this version."),
  ];
  const hasMore = [up, down].some((rows) => rows[0]?.all_rows > skipped + ROWS_A_PAGE);
  const draw = (last) => show([list("It came from", up), list("From it came", down), hasMore && make("button", { onclick: turn }, "Next page"), last]);
  if (!files.length) return draw();
  if (!draw(make("p.quiet", "These are the paths at the time. Looking for today's…"))) return;
  const places = `select version, path from files where version in (${[...new Set(files.map((it) => quote(it.version)))].join(", ")})`;
  note(places);
  const found = await ask(places);
  if (found.error) return draw(make("p.problem", `These are the paths at the time: ${found.error.message}`));
  const today = new Map(records(found.tables[0]).map((it) => [it.version, it.path]));
  for (const file of files) file.today = today.get(file.version) ?? null;
  draw();
}

function place({ path, today, gap }) {
  if (gap === "changed") return [make("span.bad", "changed outside: "), path];
  return today === null ? [make("span.quiet", "deleted or replaced: "), make("span.gone", path)] : (today ?? path);
}
