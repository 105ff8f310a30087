// Requests to the node that served the page.

import { byId } from "./dom.js";

const TIMEOUT_MS = 5000;

/** The node's own refusal, as opposed to silence. */
export class Refusal extends Error {}

export async function get(route, query = {}, timeoutMs = TIMEOUT_MS) {
  for (;;) {
    await asking;
    const token = sessionStorage.getItem("token");
    const response = await fetch(`v1/${route}?${new URLSearchParams(query)}`, {
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      cache: "no-store",
      signal: AbortSignal.timeout(timeoutMs),
    });
    const body = JSON.parse(await response.text(), keepLargeIntegers);
    if (response.ok) return body;
    if (response.status !== 401 && response.status !== 403) throw new Refusal(body.message);
    // Another request may have got a new token meanwhile.
    if (token === sessionStorage.getItem("token")) asking ??= askForToken(token ? `Refused: ${body.message}` : "");
  }
}

function keepLargeIntegers(_, value, context) {
  const isRounded = typeof value === "number" && !Number.isSafeInteger(value) && /^-?\d+$/.test(context?.source);
  return isRounded ? BigInt(context.source) : value;
}

let asking = null;

async function askForToken(cause) {
  const [dialog, input] = [byId("login"), byId("token")];
  byId("login-cause").textContent = cause;
  dialog.showModal();
  await new Promise((closed) => dialog.addEventListener("close", closed, { once: true }));
  if (input.validity.valid) sessionStorage.setItem("token", input.value.trim());
  [input.value, asking] = ["", null];
}

/**
 * Loads and shows, again and again, while the page is visible. After a failure, `panel` is marked as stale.
 * Returns a function that starts the next round at once, and drops the answer to one that is under way.
 */
export function poll({ panel, everyMs, load, show, fail }) {
  let [latest, timer] = [0, 0];
  async function refresh() {
    clearTimeout(timer);
    const round = ++latest;
    if (document.hidden) return;
    const [outcome] = await Promise.allSettled([load()]);
    if (round !== latest) return;
    timer = setTimeout(refresh, everyMs);
    const isFresh = outcome.status === "fulfilled";
    for (const element of document.querySelectorAll(panel)) element.classList.toggle("stale", !isFresh);
    if (isFresh) show(outcome.value);
    else fail?.(outcome.reason);
  }
  document.addEventListener("visibilitychange", refresh);
  refresh();
  return refresh;
}

export const causeOf = (error) => (error instanceof Refusal ? error.message : "no answer in time");
