// Turns the nodes' cumulative counts into the fleet's recent history.

export const historyMs = 120e3;

// Each point sums up this long: few agents abort in any two seconds, and a share of few is noise.
const smoothingMs = 10e3;

export class Pulse {
  #last = new Map(); // each node's previous counts
  #steps = [];
  #points = [];

  // add takes an answer of Pulse, and returns the points, oldest first. A point's value is NaN if nothing measured it.
  add({ nodes = [], bounds = [] }) {
    const at = performance.now();
    // A node that was absent or has restarted joins in from its next answer, so neither shows as a spike.
    const pairs = nodes.map(now => [this.#last.get(now.name), now])
      .filter(([then, now]) => then?.started_ms === now.started_ms && now.uptime_ms - then.uptime_ms > 0);
    this.#last = new Map(nodes.map(node => [node.name, node]));
    if (pairs.length > 0) {
      this.#steps = [...this.#steps.filter(s => at - s.at < smoothingMs), { at, ...step(pairs, bounds) }];
      this.#points = [...this.#points.filter(p => at - p.at < historyMs), { at, ...summary(this.#steps, bounds) }];
    }
    return this.#points;
  }
}

const sum = (list, value) => list.reduce((total, item) => total + value(item), 0);
const buckets = (bounds, value) => Array.from({ length: bounds.length + 1 }, (_, i) => value(i));

function step(pairs, bounds) {
  const growth = value => sum(pairs, ([then, now]) => (value(now) ?? 0) - (value(then) ?? 0));
  return {
    seconds: growth(n => n.uptime_ms) / pairs.length / 1000,
    commits: growth(n => n.commits), aborts: growth(n => n.aborts), refusals: growth(n => n.refusals), reads: growth(n => n.reads),
    landed: growth(n => n.landed_ms), lost: growth(n => n.lost_ms),
    readLatency: buckets(bounds, i => growth(n => n.read_latency?.[i])),
    commitLatency: buckets(bounds, i => growth(n => n.commit_latency?.[i])),
  };
}

function summary(steps, bounds) {
  const total = field => sum(steps, s => s[field]);
  const rate = field => total(field) / total('seconds');
  const latency = (field, q) => 1000 * quantile(buckets(bounds, i => sum(steps, s => s[field][i])), bounds, q);
  return {
    commits: rate('commits'), aborts: rate('aborts'), refusals: rate('refusals'), reads: rate('reads'),
    lost: total('lost') / (total('lost') + total('landed')),
    read50: latency('readLatency', 0.5), read99: latency('readLatency', 0.99),
    commit50: latency('commitLatency', 0.5), commit99: latency('commitLatency', 0.99),
  };
}

// quantile takes calls to be spread evenly within a bucket. Past the last bound it gives that bound.
function quantile(counts, bounds, q) {
  let rank = q * sum(counts, n => n);
  if (rank === 0) return NaN;
  for (const [i, upper] of bounds.entries()) {
    const lower = bounds[i - 1] ?? 0;
    if (rank <= counts[i]) return lower + (upper - lower) * rank / counts[i];
    rank -= counts[i];
  }
  return bounds.at(-1);
}
