// A balancer of connections keeps a client at one node, and `fetch` cannot drop a connection. But outside browsers,
// which leave this header out, a request can ask that its own be closed.

/** A proxy may shut out an address that opens many connections. */
const LEAST_INTERVAL_MS = 100;

/** By origin. */
const deadEnds = new Map<string, { isMet: boolean; leftAt: number }>();

/** Takes note of an answer, which may show that its node is cut off or behind. */
export function onAnswer(origin: string, { code, serving, status }: Record<string, unknown>): void {
  if (code === "catching_up" || serving === false || status === "pending")
    deadEnds.set(origin, { leftAt: -Infinity, ...deadEnds.get(origin), isMet: true });
}

/** For the next request, which likely gets the same connection. */
export function connectionHeader(origin: string): Record<string, string> {
  const [deadEnd, now] = [deadEnds.get(origin), performance.now()];
  if (!deadEnd?.isMet || now - deadEnd.leftAt < LEAST_INTERVAL_MS) return {};
  deadEnds.set(origin, { isMet: false, leftAt: now });
  return { connection: "close" };
}
