// Finds a signal by words of its name, or a key by its number or name.

import { causeOf, get } from "./api.js";
import { asKey, byId, h, linkTo, number, onlyKey, show } from "./dom.js";

const FOUND_MAX = 10;

export function offerSearch() {
  const [input, list] = [byId("find"), byId("found")];
  let [searching, chosen] = [null, 0];
  const options = () => [...list.querySelectorAll("a")];

  function open(isOpen) {
    list.hidden = !isOpen;
    input.setAttribute("aria-expanded", isOpen);
    if (isOpen) list.scrollIntoView({ block: "nearest" });
  }

  function choose(place) {
    const all = options();
    chosen = (place + all.length) % all.length || 0;
    all.forEach((option, own) => option.setAttribute("aria-selected", own === chosen));
    input.setAttribute("aria-activedescendant", all[chosen]?.id ?? "");
  }

  async function search() {
    const text = input.value;
    const rows = await get("signals", { search: text, limit: FOUND_MAX })
      .then((answer) => rowsOf(answer, text), (error) => remark(causeOf(error)));
    if (text !== input.value) return;
    show(list, rows);
    choose(0);
    open(document.activeElement === input);
  }

  const keys = {
    ArrowDown: () => (list.hidden ? open(true) : choose(chosen + 1)),
    ArrowUp: () => (list.hidden ? open(true) : choose(chosen - 1)),
    Enter: () => options()[chosen]?.click(),
    Escape: () => open(false),
  };
  for (const type of ["input", "focus"]) input.addEventListener(type, () => (searching = search()));
  input.addEventListener("keydown", async (event) => {
    if (!Object.hasOwn(keys, event.key)) return;
    event.preventDefault();
    await searching;
    keys[event.key]();
  });
  // Some browsers give a link no focus when it is clicked, and the list would close under the pointer.
  list.addEventListener("mousedown", (event) => event.preventDefault());
  list.addEventListener("click", () => {
    input.value = "";
    input.blur();
  });
  input.addEventListener("blur", () => open(false));
}

const remark = (text) => h("span.quiet", {}, text);

const hasKey = (per, key) => get("key", { per, key }).then(({ signals }) => signals.some(({ value }) => onlyKey(value).length > 0), () => false);

async function rowsOf({ matching, signals, spaces }, text) {
  const offer = ({ name, signal }, key, isLikely) => ({ isLikely, row: [`${name} ${key}`, "key", linkTo(signal, key)] });
  const isMeant = ({ name }) => text.trimStart().toLowerCase().startsWith(`${name.toLowerCase()} `);
  // A name may begin with that of a key space, as "Meter 12" does, and several spaces may have names.
  const mayBeName = asKey(text) === null && text.trim() !== "" && (signals.length === 0 || spaces.some(isMeant));
  const owns = await Promise.all(spaces.map(({ name, named }) => mayBeName && named && hasKey(name, text.trim())));
  const guesses = spaces.flatMap((space, place) => {
    const key = asKey(isMeant(space) ? text.trimStart().slice(space.name.length) : text, space.named);
    return key === null || (owns[place] && !isMeant(space)) ? [] : [offer(space, key, isMeant(space) || asKey(key) !== null)];
  });
  const keys = [...spaces.filter((_, place) => owns[place]).map((space) => offer(space, text.trim(), true)), ...guesses];
  // Any word may be a key's name, so the signals that it matches come first.
  const [first, last] = [true, false].map((wanted) => keys.filter(({ isLikely }) => isLikely === wanted).map(({ row }) => row));
  const rows = [...first, ...signals.map(({ name, kind }) => [name, kind, linkTo(name, null)]), ...last].map(([name, kind, href], place) =>
    h("a", { id: `found-${place}`, role: "option", tabindex: -1, href, title: name }, h("b", {}, name), remark(kind)));
  const rest = matching > signals.length && remark(`and ${number(matching - signals.length)} more`);
  return rows.length ? [...rows, rest] : remark("No signal matches");
}
