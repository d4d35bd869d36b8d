// Times in words, in the browser's zone.

const ofDay = { hour: "2-digit", minute: "2-digit", second: "2-digit", hourCycle: "h23" };
const formats = [ofDay, { day: "numeric", month: "short", ...ofDay }, { year: "numeric", day: "numeric", month: "short", ...ofDay }]
  .map((parts) => new Intl.DateTimeFormat(undefined, parts));

// clock gives the day and the year only where they are not the present ones.
export function clock(time) {
  const [then, now] = [new Date(time), new Date()];
  return formats[then.toDateString() === now.toDateString() ? 0 : then.getFullYear() === now.getFullYear() ? 1 : 2].format(then);
}

// dateOf claims no more than the agent saw.
export function dateOf({ time, after, witnessed }) {
  if (witnessed) return `at ${clock(time)}`;
  return after ? `between ${clock(after)} and ${clock(time)}` : `before ${clock(time)}`;
}
