// The number of a key, which may come as that number and later by its name.

import { asKey } from "./dom.js";

const SECRET = (
  "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221b8084674f743248ee03590e6813a264c" +
  "3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364"
).match(/../g).map((digits) => parseInt(digits, 16));

export const keyOf = (key) => asKey(key) ?? `${xxh3([...new TextEncoder().encode(key)]) >> 11n}`;

const cut = (number) => BigInt.asUintN(64, number);
const word = (bytes, at, size = 8) => bytes.slice(at, at + size).reduceRight((all, byte) => (all << 8n) | BigInt(byte), 0n);
const stir = (number, shift, factor = 1n) => cut((number ^ (number >> shift)) * factor);
const fold = (one, other) => cut(one * other) ^ ((one * other) >> 64n);
const swapped = (number) => word([56n, 48n, 40n, 32n, 24n, 16n, 8n, 0n].map((shift) => (number >> shift) & 255n), 0);

/** For 1 to 128 bytes, as a name has. */
function xxh3(text) {
  const size = text.length;
  if (size <= 3) {
    const mixed = word([text[size - 1], size, text[0], text[size >> 1]], 0) ^ word(SECRET, 0, 4) ^ word(SECRET, 4, 4);
    return stir(stir(stir(mixed, 33n, 0xc2b2ae3d27d4eb4fn), 29n, 0x165667b19e3779f9n), 32n);
  }
  if (size <= 8) {
    const keyed = word([...text.slice(-4), ...text.slice(0, 4)], 0) ^ word(SECRET, 8) ^ word(SECRET, 16);
    const mixed = cut((keyed ^ (keyed << 49n) ^ (keyed >> 15n) ^ (keyed << 24n) ^ (keyed >> 40n)) * 0x9fb21c651e98df25n);
    return stir(cut((mixed ^ ((mixed >> 35n) + BigInt(size))) * 0x9fb21c651e98df25n), 28n);
  }
  let mixed = BigInt(size);
  if (size <= 16) {
    const [low, high] = [[0, 24], [size - 8, 40]].map(([at, secret]) => word(text, at) ^ word(SECRET, secret) ^ word(SECRET, secret + 8));
    mixed += swapped(low) + high + fold(low, high);
  } else {
    const mix = (at, secret) => fold(word(text, at) ^ word(SECRET, secret), word(text, at + 8) ^ word(SECRET, secret + 8));
    mixed *= 0x9e3779b185ebca87n;
    for (let step = 0; 2 * step < size; step += 16) mixed += mix(step, 2 * step) + mix(size - 16 - step, 2 * step + 16);
  }
  return stir(stir(cut(mixed), 37n, 0x165667919e3779f9n), 32n);
}
