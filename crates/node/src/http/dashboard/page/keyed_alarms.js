// The keys that are in alarm or in error. A subscription brings them, since a count of millions of keys takes seconds.

import { stream } from "./api.js";

const RETRY_MS = 500;

/** By signal: its keys that are `active` and `failed`, and the most that were active in its last alarm, with its end. */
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

function take(name, value, replaced) {
  if (!signals.has(name)) signals.set(name, { active: new Set(), failed: new Set(), isBroken: false, most: 0, endedMs: -Infinity });
  const signal = signals.get(name);
  const { active, failed } = signal;
  const wasOn = active.size > 0;
  if (value.keys && !replaced.has(name)) {
    [active, failed].forEach((keys) => keys.clear());
    replaced.add(name);
    signal.isBroken = false;
  }
  if ("error" in value) signal.isBroken = value.error !== null;
  for (const [key, own] of Object.entries(value.keys ?? value.changed ?? {})) {
    active[own === true ? "add" : "delete"](key);
    failed[own?.error ? "add" : "delete"](key);
  }
  if (active.size > 0) signal.most = Math.max(wasOn ? signal.most : 0, active.size);
  else if (wasOn) signal.endedMs = performance.now();
}

async function follow(names, signal, onChange) {
  while (!signal.aborted) {
    // The signals whose keys the frame under way has begun to replace.
    const replaced = new Set();
    const onFrame = ({ wave, values, more }) => {
      lastWave = wave;
      for (const [name, value] of Object.entries(values)) take(name, value, replaced);
      if (more) return;
      replaced.clear();
      isLive = true;
      onChange();
    };
    await stream("subscribe", { signals: names, only: "true,error", parts: true }, signal, onFrame).catch(() => {});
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
