// The statements of one key or of a plain signal, the newest first.

import { LONG_TIMEOUT_MS, getAnew } from "./api.js";
import { count, h, value } from "./dom.js";

const ROWS_MAX = 200;
/** The end of the year 9999. */
const LAST_MS = 253_402_300_800_000;
/** Those that only some kinds have are left out of the others' tables, and so are times that are all 0. */
const COLUMNS = {
  amount: "Amount", revision: "Revision", difference: "Difference", complete: "Complete", missing_ms: "Missing (ms)", estimated_ms: "Estimated (ms)",
};

const moment = (timeMs) => new Date(timeMs).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "long" });

export async function loadStatements({ names, key }) {
  const answers = [];
  for (const signal of names) {
    const query = { signal, ...(key !== null && { key }), from_ms: 0, to_ms: LAST_MS };
    answers.push({ signal, key, ...(await getAnew("series", query, LONG_TIMEOUT_MS, "statements")) });
  }
  return answers;
}

function table(rows) {
  const fields = Object.keys(COLUMNS).filter((field) => rows.some((row) => (field.endsWith("_ms") ? row[field] > 0 : field in row)));
  const lines = [...new Set(rows.flatMap((row) => Object.keys(row.lines ?? {})))];
  const cell = (json) => h("td", {}, typeof json === "boolean" ? (json ? "yes" : "no") : json != null && value(json));
  const line = (own) => h("td", {}, own?.amount != null && [value(own.amount), h("span.quiet", {}, " for ", value(own.quantity))]);
  const titles = ["From", "To", ...fields.map((field) => COLUMNS[field]), ...lines];
  return h("table", {},
    h("thead", {}, h("tr", {}, titles.map((title) => h("th", {}, title)))),
    h("tbody", {}, rows.map((row) => h("tr", {},
      [row.start_ms, row.end_ms].map((timeMs) => h("td", {}, moment(timeMs))),
      fields.map((field) => cell(row[field])),
      lines.map((name) => line(row.lines?.[name]))))));
}

export const tables = (answers) => answers.map(({ signal, key, rows }) => h("div", {},
  h("h2", {}, h("b", {}, signal, key !== null && ` of key ${key}`),
    h("span.quiet", {}, rows.length > ROWS_MAX && `the last ${ROWS_MAX} of `, count(rows.length, "statement"))),
  rows.length > 0 && h("div.sheet", {}, table(rows.slice(-ROWS_MAX).reverse()))));
