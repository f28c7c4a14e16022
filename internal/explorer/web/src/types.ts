// The responses of the explorer's API. Times are RFC 3339 and bytes are base64.

export interface Ledger {
  name: string;
  finality_ms: number;
  paused?: boolean;
  retired?: boolean;
  loading?: boolean;
  error?: string;
  cause?: string;
  height: number;
  saved_rate: number | null;
  forwarded_rate: number | null;
  executed_rate: number | null;
  executed: number;
  failed: number;
  unsettled: number;
  backlog_bytes: number;
  replicas_down: number;
  overdue_streams: number;
  stalled_channels: number;
}

export interface Direction {
  from: string;
  to: string;
  protocol: string;
  settlement?: boolean;
  window_ms?: number;
}

export interface Link extends Direction {
  rate: number | null;
  batches: number;
  bytes: number;
  oldest_time?: string;
  problem?: string;
}

export interface MessageQuery {
  ledger?: string;
  to?: string;
  app?: string;
  sender?: string;
  channel?: string;
  via?: string[];
  min_sequence?: string;
  unknown?: boolean;
  failed?: boolean;
}

export interface Finding {
  kind: string;
  name: string;
  status: "ok" | "degraded" | "stuck" | "unknown";
  since?: string;
  cause: string;
  reason: string;
  remedy?: string;
  ledgers?: string[];
  messages?: MessageQuery;
  message_id?: string;
}

export interface Network {
  revision: number;
  ledgers: Ledger[];
  retired_ledgers?: Ledger[];
  links: Link[];
  problems: Finding[];
  problem_count: number;
  diagnosing?: boolean;
}

export interface Hop extends Direction {
  passed: boolean;
  unknown?: boolean;
  blocked?: boolean;
  refusal?: string;
  receipt?: string;
  time?: string;
  window_end?: string;
}

export interface Attempt {
  /** It is 1 for the first attempt. Later numbers are the stream's, and do not count the message's attempts. */
  number: number;
  kind: string;
  path: string[];
  time?: string;
}

export interface Status {
  id: string;
  status: "pending" | "executed" | "failed";
  reason: string;
  verdict?: string;
  result?: string;
  decided_at?: string;
  hops: Hop[];
  saved_at?: string;
  attempts?: Attempt[];
  follows_first_attempt?: boolean;
  at?: string;
  digest?: string;
  outcome_unknown?: boolean;
  /** The unreachable ledgers that are retired. */
  retired?: string[];
  unconfirmed?: { verdict: string; digest?: string };
  needs_resolution?: boolean;
  resolved?: boolean;
  resolved_verdict?: string;
  late?: boolean;
  blocked_by?: string;
  blocker_id?: string;
  advice?: { explanation: string; remedy: string; messages?: MessageQuery };
  expected_by?: string;
  cancelling?: boolean;
  sender?: string;
  channel?: string;
  ordered?: boolean;
  deadline?: string;
  unreachable?: string[];
}

export interface Result<T> {
  value: T | null;
  error?: string;
  loading?: boolean;
}

export interface Stream {
  destination: string;
  application: string;
  unsettled: number;
  oldest_time?: string;
  overdue?: boolean;
  no_path?: string;
  unknown_count?: number;
  conflict?: boolean;
}

export interface LedgerDetails {
  replicas: Result<{ name: string; host: string; role: string; height: number; apply_lag_ms: number }[]>;
  streams: Result<Stream[]>;
  unsettled: Result<Status[]>;
  executions: Result<{ entries: Decision[] | null }>;
}

export interface List<T> {
  rows: T[];
  total: number;
  upper_bound?: boolean;
  next?: string;
  loading?: boolean;
  pruned?: boolean;
  warnings?: string[];
  counts: Record<string, number>;
  missing: string[];
}

export interface Refusal {
  ledger: string;
  time: string;
  code: string;
  detail: string;
  link: Direction | null;
  id: string;
  hop: number;
  count: number;
  forgery?: boolean;
}

export interface Decision {
  id: string;
  verdict: string;
  time: string;
  channel?: string;
}

export interface Failure {
  code: string;
  detail: string;
  hop?: number;
}

export interface ValidProof {
  error?: undefined;
  kind: string;
  id: string;
  digest?: string;
  verdict: string;
  by_source?: boolean;
  sent_at?: number;
  time?: number;
  hops?: (Direction & { threshold: number; received_at: number })[];
  warnings?: string[];
  payload?: string;
  payload_bytes: number;
}

export type Verification = ValidProof | { error: Failure };

export interface ListedMessage extends Decision {
  sender?: string;
  caller?: string;
}

/** The bounds of a histogram's bucket. The upper one is 0 if there is none. */
export type Bucket = [lowerMs: number, upperMs: number];

export interface OverheadFigures {
  messages: number;
  mean_ms: number;
  p50_ms: Bucket;
  p99_ms: Bucket;
}

export interface Delays {
  /** The means of the measured stages. */
  stages_ms: Partial<Record<string, number>>;
  total_ms: number;
  max_ms: number;
}

export interface OverheadSummary {
  time: string;
  overhead?: OverheadFigures;
  hop: Delays;
  missing?: string[];
  ledgers?: (Delays & { name: string; overhead?: OverheadFigures })[];
  links?: (Delays & Direction & { batches: number })[];
}

export interface Overhead extends OverheadSummary {
  measuring?: boolean;
  points?: OverheadSummary[];
  problems?: Finding[];
  other_problem_count: number;
  diagnosing?: boolean;
}
