// Builds the page from data. A string only ever becomes a text node or an attribute's value.

export const byId = (id) => document.getElementById(id);

/** `h("a.link", {href}, ...children)`. An attribute or child that is false or missing is left out. */
export function h(selector, attributes, ...children) {
  const [tag, ...classes] = selector.split(".");
  const isSvg = tag === "svg" || tag === "path";
  const element = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes).filter(([, value]) => isShown(value))) {
    element.setAttribute(name, value);
  }
  element.classList.add(...classes.filter(Boolean));
  element.append(...children.flat().filter(isShown));
  return element;
}

const isShown = (value) => value !== false && value != null;

/** Changes only what differs, so a click, the focus and selected text outlast a refresh. */
export function show(parent, ...children) {
  const wanted = [...h("div", {}, ...children).childNodes];
  wanted.forEach((child, place) => {
    const old = parent.childNodes[place];
    if (!old) parent.append(child);
    else if (old.isEqualNode(child)) return;
    else if (old.nodeName === child.nodeName && old instanceof Element) rework(old, child);
    else old.replaceWith(child);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function rework(old, wanted) {
  for (const name of old.getAttributeNames()) if (!wanted.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of wanted.attributes) old.setAttribute(name, value);
  show(old, [...wanted.childNodes]);
}

/** Calls `act` with the value of `data-<key>` on the element under the event. */
export function on(parent, type, key, act) {
  parent.addEventListener(type, (event) => {
    const value = event.target.closest(`[data-${key}]`)?.dataset[key];
    if (value !== undefined) act(value);
  });
}

export const number = (value) => value.toLocaleString("en");
export const rough = (value) => value.toLocaleString("en", { maximumSignificantDigits: 3 });
export const when = (timeMs) => new Date(timeMs).toLocaleString();
export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

const linked = (name) => new URLSearchParams(location.hash.slice(1)).get(name);
export const linkedSignal = () => linked("signal");
export const linkedKey = () => asKey(linked("key") ?? "", true);

/** A key stays text, since it may have 64 bits. If its space is `named`, the node judges any other text. */
export const asKey = (text, named) =>
  (/^\s*\d+\s*$/.test(text) && BigInt(text) < 2n ** 64n ? `${BigInt(text)}` : (named && text.trim()) || null);

/** The one key that was asked for, as the node calls it, and its value. */
export const onlyKey = (json) => Object.entries(json?.keys ?? {})[0] ?? [];

/** The address of the page with this signal in the middle of the graph, and this key of those that have keys. */
export const linkTo = (signal, key = linkedKey()) => `#${new URLSearchParams({ signal, ...(key !== null && { key }) })}`;

/** Of a keyed signal it is that of one key. A statement shows its amount. */
export function valueOf({ keyed, per, series, value: json }, key = linkedKey()) {
  if (keyed && key === null) return h("span.value.quiet", {}, `by ${per ?? "key"}`);
  const own = !keyed ? json : json?.error ? { error: json.error } : onlyKey(json)[1];
  return own === undefined ? h("span.value.quiet", {}, "no value") : brief(series, own);
}

export const brief = (series, json) => value(series === "statements" ? (json?.amount ?? json) : json);

export function value(json) {
  const isError = typeof json?.error === "string" && Object.keys(json).length === 1;
  const isWhole = typeof json === "bigint" || Number.isSafeInteger(json);
  const exact = (_, part) => (typeof part === "bigint" ? JSON.rawJSON(`${part}`) : part);
  const text = isError ? `error: ${json.error}` : isWhole ? number(json) : JSON.stringify(json, exact);
  return h(`span.value.${isError ? "warn" : json === true ? "bad" : ""}`, { title: text }, text);
}
