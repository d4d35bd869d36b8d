// The URL's fragment holds what is on show, so that links, Back and a reload work: QUERY&district=BITS&feeder=BITS.

const lengths = ["district", "feeder"];

export const linkTo = (query, layout = {}) =>
  [`#${encodeURIComponent(query)}`, ...lengths.filter((name) => layout[name]).map((name) => `${name}=${encodeURIComponent(layout[name])}`)].join("&");

export function readLink() {
  const [encoded, ...rest] = location.hash.slice(1).split("&");
  const layout = Object.fromEntries([...new URLSearchParams(rest.join("&"))].filter(([name, bits]) => bits && lengths.includes(name)));
  try {
    return { query: decodeURIComponent(encoded).trim(), layout };
  } catch {
    return { query: encoded, layout };
  }
}
