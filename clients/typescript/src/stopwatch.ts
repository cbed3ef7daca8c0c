/** Gives the milliseconds since now, by the clock that has run further: one stops while the machine sleeps, and the other can be set back. */
export function stopwatch(): () => number {
  const [steady, wall] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - steady, Date.now() - wall);
}
