// The alarms that are active now.

import { causeOf, get, poll } from "./api.js";
import { byId, count, h, linkTo, number, on, show, value } from "./dom.js";
import { explain } from "./explain.js";

function showAlarms({ total, active, failed, matching, alarms }) {
  const unknown = failed > 0 && h("small.warn", {}, `${number(failed)} failed`);
  show(byId("active"), h(active ? "span.bad" : "span", {}, number(active)), h("small", {}, `of ${number(total)}`), unknown);
  show(byId("alarm-list"), alarms.map(({ name, value: json }) =>
    h(`a.alarm.${json === true ? "" : "failed"}`, { href: linkTo(name), "data-alarm": name, title: name },
      h("b", {}, name), json !== true && value(json), h("span.quiet", {}, "why?"))));
  show(byId("alarm-note"), note(total, active + failed, matching, alarms.length));
}

function note(total, raised, matching, listed) {
  if (total === 0) return "The graph has no alarms. Any reactor whose value is a bool counts as one.";
  if (raised === 0) return `All clear: none of ${count(total, "alarm")} is active.`;
  if (matching === 0) return "No active alarm matches.";
  return listed < matching && `The first ${listed} of ${number(matching)}; filter for others.`;
}

export function watchAlarms() {
  const refresh = poll({
    panel: "#alarms, #active",
    everyMs: 1000,
    load: () => get("alarms", { search: byId("sift").value }),
    show: showAlarms,
    fail: (error) => show(byId("alarm-note"), `Out of date: ${causeOf(error)}`),
  });
  byId("sift").addEventListener("input", refresh);
  on(byId("alarm-list"), "click", "alarm", explain);
}
