// Finds a signal by words of its name.

import { causeOf, get } from "./api.js";
import { byId, h, linkTo, number, show } from "./dom.js";

const FOUND_MAX = 10;

export function offerSearch() {
  const [input, list] = [byId("find"), byId("found")];
  let searching = null;

  async function search() {
    const text = input.value;
    const rows = await get("signals", { search: text, limit: FOUND_MAX }).then(rowsOf, (error) => remark(causeOf(error)));
    if (text !== input.value) return;
    show(list, rows);
    list.hidden = document.activeElement !== input;
  }

  for (const type of ["input", "focus"]) input.addEventListener(type, () => (searching = search()));
  input.addEventListener("keydown", async ({ key }) => {
    if (key !== "Enter") return;
    await searching;
    list.querySelector("a")?.click();
  });
  // Some browsers give a link no focus when it is clicked, and the list would close under the pointer.
  list.addEventListener("mousedown", (event) => event.preventDefault());
  list.addEventListener("click", () => {
    input.value = "";
    document.activeElement.blur();
  });
  byId("finder").addEventListener("focusout", (event) => (list.hidden ||= !list.contains(event.relatedTarget)));
}

const remark = (text) => h("span.quiet", {}, text);

function rowsOf({ matching, signals }) {
  const rows = signals.map(({ name, kind }) => h("a", { href: linkTo(name), title: name }, h("b", {}, name), remark(kind)));
  const rest = matching > rows.length && remark(`and ${number(matching - rows.length)} more`);
  return matching ? [...rows, rest] : remark("No signal matches");
}
