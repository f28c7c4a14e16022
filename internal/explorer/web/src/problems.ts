import type { Tone } from "./components";
import { formatAge, formatQuantity } from "./format";
import type { Ledger, Network } from "./types";

export interface Condition {
  tone: Tone;
  label: string;
}

export function getCondition(ledger: Ledger): Condition {
  if (ledger.error) return { tone: "bad", label: "unreachable" };
  if (ledger.loading) return { tone: "neutral", label: "connecting" };
  if (ledger.paused) return { tone: "warning", label: "paused" };
  if (ledger.overdue_streams) return { tone: "warning", label: formatQuantity(ledger.overdue_streams, "overdue stream") };
  if (ledger.stalled_channels) return { tone: "warning", label: formatQuantity(ledger.stalled_channels, "stalled channel") };
  if (ledger.replicas_down) return { tone: "warning", label: `${formatQuantity(ledger.replicas_down, "replica")} down` };
  return { tone: "good", label: "live" };
}

export interface Problem extends Condition {
  subject: string;
  /** The ledger whose page has the details. */
  ledger: string;
}

/** Lists unreachable ledgers, then links, then ledgers with delayed traffic: causes before their effects. */
export function listProblems({ ledgers, links }: Network): Problem[] {
  const conditions = ledgers.map((ledger) => ({ ...getCondition(ledger), subject: ledger.name, ledger: ledger.name }));
  const linkProblems = links.flatMap(({ from, to, problem, batches, oldest_time }): Problem[] => {
    const backlog = batches ? `: ${formatQuantity(batches, "batch", "batches")} for ${formatAge(oldest_time)}` : "";
    return problem ? [{ tone: "bad", label: problem + backlog, subject: `${from} → ${to}`, ledger: from }] : [];
  });
  return [...conditions.filter(({ tone }) => tone === "bad"), ...linkProblems, ...conditions.filter(({ tone }) => tone === "warning")];
}
