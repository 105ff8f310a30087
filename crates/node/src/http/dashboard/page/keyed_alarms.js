// The keys that are in alarm or in error. A subscription brings them, since a count of millions of keys takes seconds.

import { isRefusal, stream } from "./api.js";
import { keyOf } from "./key_of.js";

const RETRY_MS = 500;
/** A row outlasts its alarm by this long, since a finger or a pointer may be on its way there. */
export const LINGER_MS = 5000;
/** The alarm's row lingers, and then the key's in the list that it opens. */
const CLEARED_MS = 2 * LINGER_MS;

/** By signal: its keys that are `active`, `failed` or lately `cleared`, and the most that were active in its last alarm, with its end. */
const signals = new Map();
let [followed, stop, isLive, lastWave] = [null, null, false, 0];

export const areKeysLive = () => isLive;

/** `null` until the signal's first frame. */
export function keysOf(name) {
  const signal = signals.get(name);
  if (!signal) return null;
  const { active, failed, isBroken, most, endedMs } = signal;
  return { active: active.size, failed: failed.size + isBroken, most, endedMs };
}

/** The keys themselves, as of a `wave`. */
export const raisedKeys = (name) => (signals.has(name) ? { ...signals.get(name), wave: lastWave } : null);

/** Its entries are by the keys' numbers, since a key may get its name while it is in alarm. */
function take(name, value, replaced) {
  if (!signals.has(name)) signals.set(name, { active: new Map(), failed: new Map(), cleared: new Map(), isBroken: false, most: 0, endedMs: -Infinity });
  const signal = signals.get(name);
  const { active, failed, cleared } = signal;
  const [wasOn, now] = [active.size > 0, performance.now()];
  const clear = (key, number) => cleared.set(number, { key, atMs: now, wave: lastWave });
  if (value.keys && !replaced.has(name)) {
    [active, failed].forEach((keys) => (keys.forEach(clear), keys.clear()));
    replaced.add(name);
    signal.isBroken = false;
  }
  if ("error" in value) signal.isBroken = value.error !== null;
  for (const [key, own] of Object.entries(value.keys ?? value.changed ?? {})) {
    const number = keyOf(key);
    const [list, was] = [own === true ? active : own?.error && failed, [active.delete(number), failed.delete(number)]];
    if (list) cleared.delete(number);
    if (list) list.set(number, key);
    else if (was.includes(true)) clear(key, number);
  }
  for (const [number, { atMs }] of cleared) {
    if (now - atMs < CLEARED_MS) break;
    cleared.delete(number);
  }
  if (active.size > 0) signal.most = Math.max(wasOn ? signal.most : 0, active.size);
  else if (wasOn) signal.endedMs = now;
}

async function follow(names, signal, onChange) {
  // It goes on from here, or an alarm that came and went while outputs were late would never show.
  let after = null;
  while (!signal.aborted) {
    // The signals whose keys the frame under way has begun to replace.
    const replaced = new Set();
    const onEvent = ({ data, id }) => {
      for (const [name, value] of Object.entries(data?.values ?? {})) take(name, value, replaced);
      if (id === undefined) return;
      replaced.clear();
      after = lastWave = id;
      const isNews = data !== undefined || !isLive;
      isLive = true;
      if (isNews) onChange();
    };
    const query = { signals: names, only: "true,error", parts: true, ...(after !== null && { after }) };
    await stream("subscribe", query, signal, onEvent).catch((error) => isRefusal(error) && (after = null));
    if (signal.aborted) return;
    isLive = false;
    onChange();
    await new Promise((done) => setTimeout(done, RETRY_MS));
  }
}

/** Follows these signals from now on, and no others. */
export function followKeys(names, onChange) {
  if (followed === names.join()) return;
  stop?.abort();
  // A page that is hidden follows none, and keeps its last counts.
  for (const name of signals.keys()) if (!document.hidden && !names.includes(name)) signals.delete(name);
  [followed, stop, isLive] = [names.join(), new AbortController(), names.length === 0];
  if (names.length > 0) follow(names, stop.signal, onChange);
}
