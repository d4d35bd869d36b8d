// Reads a range as a stream, so that its survivors show while the rest are being waited for.

import { getLines } from "./api.js";
import { inOrder } from "./follow.js";

// A longer range is shown page by page.
const mostStreamed = 256;

// streamRange returns the answer in the form of a page, or undefined if the range is too long. Until then, it shows what is known.
export async function streamRange(range, show) {
  const lines = new Map();
  const inState = (wanted) => inOrder(lines).filter(({ state }) => state === wanted);
  const known = () => {
    const conflict = inState("up").flatMap((line) => line.conflict ?? []);
    return {
      gateways: inState("up"), waiting: inState("waiting"), silent: inState("down"),
      conflict: conflict.length ? conflict : undefined, partitioned: inOrder(lines).some((line) => line.partitioned),
    };
  };
  for await (const line of getLines("v1/gateways", { ...range, stream: true, timeout: "8s" })) {
    if (line.status) return { ...line, ...known(), partitioned: line.partitioned, next: null };
    lines.set(line.id ?? line.gateway.id, { ...line, ...line.gateway });
    if (lines.size > mostStreamed) return undefined;
    if (!show({ status: "streaming", ...known() })) break;
  }
  throw new Error("the stream has no verdict");
}
