// Requests to the node that served the page.

import { byId } from "./dom.js";

const TIMEOUT_MS = 5000;

/** What is shown counts as out of date once its next answer has taken this long. */
const LATE_MS = 2000;

/** The longest pause between two rounds, however long the last one took. */
const REST_MS_MAX = 5000;

/** A browser has six connections to a node. One is kept for the status, which never waits, and one for a stream. */
const WAITING_MAX = 4;

/** A quiet stream has a comment about once a second. */
const SILENCE_MS_MAX = 2500;

/** The node's messages tell a program what to do next, so only those about the operator's own input are passed on. */
const REFUSALS = {
  unavailable: "the cluster cannot answer just now",
  overloaded: "the cluster is too busy to answer",
  history_gone: "the cluster no longer keeps that wave",
  unauthenticated: "That token is unknown or revoked.",
  forbidden: "That token may not read every signal.",
};

/** The node's own refusal, as opposed to silence. */
class Refusal extends Error {}
export const isRefusal = (error) => error instanceof Refusal;

const askers = new Map();

/** For what goes through many keys or readings. */
export const LONG_TIMEOUT_MS = 120_000;

/** Ends the asker's earlier request. */
export function getAnew(route, query, timeoutMs, asker = route) {
  askers.get(asker)?.abort();
  askers.set(asker, new AbortController());
  return get(route, query, timeoutMs, [askers.get(asker).signal]);
}

let waiting = 0;
const queued = new Set();

/** Runs `request` once a connection is free for it, unless `signal` ends the wait. */
async function inTurn(request, signal) {
  signal.throwIfAborted();
  if (waiting < WAITING_MAX) waiting++;
  else {
    await new Promise((start, fail) => {
      queued.add(start);
      signal.addEventListener("abort", () => queued.delete(start) && fail(signal.reason));
    });
  }
  try {
    return await request();
  } finally {
    const [next] = queued;
    if (queued.delete(next)) next();
    else waiting--;
  }
}

export async function get(route, query = {}, timeoutMs = TIMEOUT_MS, stops = []) {
  for (;;) {
    await asking;
    const token = sessionStorage.getItem("token");
    const signal = AbortSignal.any([AbortSignal.timeout(timeoutMs), ...stops]);
    const request = async () => {
      const response = await open(route, query, token, signal);
      return [response, JSON.parse(await response.text(), keepLargeIntegers)];
    };
    const [response, body] = await (route === "status" ? request() : inTurn(request, signal));
    if (response.ok) return body;
    const cause = REFUSALS[body.error] ?? body.message;
    if (response.status !== 401 && response.status !== 403) throw new Refusal(cause);
    // Another request may have got a new token meanwhile.
    if (token === sessionStorage.getItem("token")) asking ??= askForToken(token ? cause : "");
  }
}

function open(route, query, token, signal, accept = "*/*") {
  const headers = { Accept: accept, ...(token && { Authorization: `Bearer ${token}` }) };
  return fetch(`v1/${route}?${new URLSearchParams(query)}`, { headers, cache: "no-store", signal });
}

/**
 * Hands on each event's data and id, either of which may be missing, until the stream ends, is refused for good or falls
 * silent. An `EventSource` cannot send a token.
 */
export async function stream(route, query, stop, onEvent) {
  const silence = new AbortController();
  let timer = setTimeout(() => silence.abort(), LONG_TIMEOUT_MS);
  try {
    const response = await open(route, query, sessionStorage.getItem("token"), AbortSignal.any([stop, silence.signal]), "text/event-stream");
    if (!response.ok) throw new Refusal();
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    let [rest, event] = ["", {}];
    for (let part; !(part = await reader.read()).done; ) {
      const lines = (rest + part.value).split("\n");
      rest = lines.pop();
      for (const line of lines) {
        if (line.startsWith("id: ")) event.id = parseInt(line.slice(4));
        if (line.startsWith("data: ")) event.data = JSON.parse(line.slice(6));
        if (line !== "") continue;
        onEvent(event);
        event = {};
      }
      clearTimeout(timer);
      timer = setTimeout(() => silence.abort(), SILENCE_MS_MAX);
    }
  } finally {
    clearTimeout(timer);
    silence.abort();
  }
}

function keepLargeIntegers(_, value, context) {
  const isRounded = typeof value === "number" && !Number.isSafeInteger(value) && /^-?\d+$/.test(context?.source);
  return isRounded ? BigInt(context.source) : value;
}

let asking = null;
export const needsToken = () => asking !== null;

async function askForToken(cause) {
  const [dialog, input] = [byId("login"), byId("token")];
  byId("login-cause").textContent = cause;
  dialog.showModal();
  await new Promise((closed) => dialog.addEventListener("close", closed, { once: true }));
  if (input.validity.valid) sessionStorage.setItem("token", input.value.trim());
  [input.value, asking] = ["", null];
}

const panels = [];

/** Each is marked until its own next answer. */
export function markAllStale() {
  for (const element of document.querySelectorAll(panels.join())) element.classList.add("stale");
}

/**
 * Loads and shows, again and again, while the page is visible. While an answer is late or has failed,
 * and while the page is hidden, `panel` is marked as stale and `fail` has been called.
 * It also stays marked unless `isCurrent`, for answers that do not come from the node.
 * It pauses `everyMs`, or `restRatio` times as long as the last load took, up to a limit.
 * Returns a function that starts the next round at once, and drops the answer to one that is under way.
 */
export function poll({ panel, everyMs, restRatio = 0, lateMs = LATE_MS, isCurrent = () => true, load, show, fail }) {
  panels.push(panel);
  let [latest, timer] = [0, 0];
  function settle({ status, value, reason }) {
    const isFresh = status === "fulfilled";
    for (const element of document.querySelectorAll(panel)) element.classList.toggle("stale", !isFresh || !isCurrent());
    if (isFresh) show(value);
    else fail(reason);
  }
  async function refresh() {
    clearTimeout(timer);
    const round = ++latest;
    if (document.hidden) return settle({});
    timer = setTimeout(settle, lateMs, {});
    const startMs = performance.now();
    const [outcome] = await Promise.allSettled([load()]);
    if (round !== latest) return;
    clearTimeout(timer);
    timer = setTimeout(refresh, Math.max(everyMs, Math.min(restRatio * (performance.now() - startMs), REST_MS_MAX)));
    settle(outcome);
  }
  document.addEventListener("visibilitychange", refresh);
  refresh();
  return refresh;
}

export function causeOf(error) {
  if (isRefusal(error)) return error.message;
  return document.hidden ? "paused" : needsToken() ? "waiting for a token" : "no answer in time";
}
