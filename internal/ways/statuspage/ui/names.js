// The names that a picture gives districts and feeders, and the way back from a name to its picture.

import { linkTo } from "./link.js";

const idDigits = 16;

export function masked(id, bits) {
  const whole = Math.floor(bits / 4);
  const part = bits % 4 ? (parseInt(id[whole], 16) & (0xf0 >> (bits % 4))).toString(16) : "";
  return (id.slice(0, whole) + part).padEnd(idDigits, "0");
}

export const districtName = (id, { district }) => masked(id, district).slice(0, Math.ceil(district / 4));
export const feederDigits = (id, { district, feeder }) => masked(id, feeder).slice(Math.floor(district / 4), Math.ceil(feeder / 4));
export const feederName = (id, layout) => `${districtName(id, layout)} ${feederDigits(id, layout)}`.trim();

const plain = (text) => text.toLowerCase().trim().split(/\s+/).join(" ");

function place(id, bits, layout, label) {
  const prefix = `${masked(id, bits)}/${bits}`;
  return { prefix, label, link: linkTo(`watch ${prefix}`, layout) };
}

// shown has each feeder that a picture of this page has drawn, by its id.
const shown = new Map();

export function rememberFeeders(feeders, layout) {
  for (const { id, name = "" } of feeders) shown.set(id, { id, name, layout });
}

function shownPlaces(kind, name) {
  const places = new Map();
  for (const { id, name: words, layout } of shown.values()) {
    const code = feederName(id, layout);
    if (kind === "district" && name === districtName(id, layout)) {
      places.set(name, place(id, layout.district, layout, `District ${name}`));
    } else if (kind !== "district" && [code, `${code} ${words}`, words].map(plain).includes(name)) {
      places.set(code, place(id, layout.feeder, layout, `Feeder ${code} ${words}`));
    }
  }
  return [...places.values()];
}

// spelledPlace reads a name by its digits alone. The link's layout counts where it fits them.
function spelledPlace(kind, first, second = "", linked) {
  const fitting = (bits, digits) => (Math.ceil(bits / 4) === digits ? Number(bits) : 4 * digits);
  const district = fitting(linked.district, first.length);
  const digits = second ? first.slice(0, Math.floor(district / 4)) + second : first;
  const id = digits.padEnd(idDigits, "0");
  if (kind === "district") return place(id, district, { ...linked, district }, `District ${first}`);
  const feeder = fitting(linked.feeder, digits.length);
  return place(id, feeder, { district: Math.min(district, feeder), feeder }, `Feeder ${first} ${second}`.trim());
}

// readName returns the places that a text may name, or undefined if it is no name.
// A guess could as well be two short ids, so it counts only if some gateway is there.
export function readName(text, layout) {
  const [, kind, name] = plain(text).match(/^(?:(feeder|district) )?(.*)$/);
  const onlyDigits = /^[0-9a-f ]*$/.test(name);
  if (!kind && onlyDigits && (!name.includes(" ") || name.replaceAll(" ", "").length >= idDigits)) return undefined;

  const places = shownPlaces(kind, name);
  if (places.length) return { places };
  const [, first, second] = name.match(/^([0-9a-f]+)(?: ([0-9a-f]+)(?: \S*[g-z].*)?)?$/) ?? [];
  if (first && first.length + (second?.length ?? 0) <= idDigits && (kind || second)) {
    return { places: [spelledPlace(kind, first, second, layout)], guess: !kind };
  }
  return kind || /^\p{L}[^/]*$/u.test(name) ? { places: [] } : undefined;
}
