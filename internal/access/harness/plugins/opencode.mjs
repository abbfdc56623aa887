// The plugin for opencode. It is loaded after the user's own, so it sees each request as they have left it.

import { answered, bounded, describe, launch, setFinished, tell } from "./mews.mjs";

export const Mews = async ({ client, directory }) => {
  for (const name of launch.unset ?? []) delete process.env[name];
  process.env[launch.own] = "1";

  let main; // the session that the user last prompted; any other is taken for a subagent's
  let known; // the last that has had a turn
  let request = []; // the messages that the main session last sent to the model
  let compacting = false;
  let config;
  let mainFinished = false;
  const steps = new Map(); // for each session that awaits an answer, whether that can still be its last
  const busy = new Set(); // the sessions that are at work
  const onlyAtWork = (session) => [...busy].every((other) => other === main || other === session);
  const notices = new Map(); // by their text, the message that each follows

  // storedIDs are of all a session's messages, even those that a summary now stands for.
  const storedIDs = async (id, otherwise) => ((await client.session.messages({ path: { id } })).data ?? otherwise).map(({ info }) => info.id);

  // onAnswer is called for the text and the tool calls of each answer, which cannot come before its request.
  const onAnswer = async (session) => {
    if (session === main) await answered(request.flatMap((message) => message.parts.map((part) => part.text)), resultsOf(request));
  };

  // onStep is for the end of an answer. The model has finished if that ended by itself, with no call, and nothing else is at work.
  const onStep = (session, reason) => {
    if (!steps.has(session)) return; // it was a summary
    const last = steps.get(session) && reason === "stop";
    steps.delete(session);
    if (session === main) mainFinished = last;
    setFinished(last && mainFinished && known === main && onlyAtWork(session));
  };

  return {
    config: async (loaded) => {
      config = loaded;
    },
    "chat.message": async ({ sessionID }) => {
      main ??= sessionID;
      if (sessionID !== main) {
        const { data } = await client.session.get({ path: { id: sessionID } });
        if (data && !data.parentID) [main, request, compacting] = [sessionID, [], false];
      }
      setFinished(false);
    },
    "experimental.session.compacting": async ({ sessionID }) => {
      compacting ||= sessionID === main;
    },
    "experimental.chat.messages.transform": async (_, { messages }) => {
      const last = messages.at(-1)?.info;
      if (!last) return;
      if (!compacting || last.sessionID !== main) {
        steps.set(last.sessionID, !outOfSteps(messages, config));
        mainFinished &&= last.sessionID !== main;
        setFinished(false);
      }
      if (last.sessionID !== main) return;
      if (!compacting && onlyAtWork(main)) {
        known = main;
        const resumed = messages.some(({ info }) => info.role === "assistant");
        const ids = last.role === "user" ? await storedIDs(main, messages) : undefined;
        const reply = await tell("turn", { session: main, resumed, dir: directory, after: last.id, messages: ids, results: resultsOf(messages.slice(-1)) });
        for (const { text, after } of reply.notices ?? []) notices.set(text, after);
      }
      for (const [text, after] of [...notices].reverse()) insert(messages, text, after);
      request = compacting ? [] : messages; // Writing a summary is no answer to a notice.
      compacting = false;
    },
    "experimental.text.complete": ({ sessionID }) => onAnswer(sessionID),
    "tool.execute.before": async ({ tool, sessionID, callID }, { args }) => {
      steps.set(sessionID, false);
      await onAnswer(sessionID);
      const { denied } = await tell("start", { id: callID, session: sessionID === main ? "" : sessionID, ...describe(tool, args) });
      if (denied) throw new Error(denied);
    },
    "tool.execute.after": async ({ callID, args }, result) => {
      await tell("finish", { id: callID, output: outputOf(result ?? {}, args) });
    },
    "shell.env": async (_, { env }) => {
      env[launch.own] = "";
    },
    event: async ({ event: { type, properties } }) => {
      const { sessionID, status, part } = properties ?? {};
      if (type === "session.status") {
        status.type === "idle" ? busy.delete(sessionID) : busy.add(sessionID);
      } else if (type === "message.part.updated" && part.type === "step-finish") {
        onStep(part.sessionID, part.reason);
      } else if (type === "message.part.updated" && part.state?.status === "error") {
        await tell("finish", { id: part.callID }); // There is no hook after a call that fails.
      }
    },
  };
};

// outputOf is undefined for a call that has failed, or has left something out.
function outputOf({ output, metadata }, args) {
  if (typeof output !== "string" || (metadata?.exit !== undefined && metadata.exit !== 0)) return;
  // A read that ends at the line that was asked for is called truncated too.
  const footer = args?.limit ? output.search(/\(Showing lines \d+-\d+ of \d+\. Use offset=\d+ to continue\.\)\n<\/content>/) : -1;
  return footer >= 0 ? bounded(output.slice(0, footer)) : metadata?.truncated ? undefined : bounded(output);
}

// outOfSteps reports whether this request is the last that the agent's limit allows, in which the model is told to stop.
function outOfSteps(messages, config) {
  const prompt = messages.findLastIndex(({ info }) => info.role === "user");
  const agent = config?.agent?.[messages[prompt]?.info.agent];
  return messages.length - prompt >= (agent?.steps ?? agent?.maxSteps ?? Infinity);
}

// resultsOf leaves out those that opencode has since cleared to make room.
const resultsOf = (messages) =>
  messages.flatMap(({ parts }) => parts).flatMap(({ state }) => (typeof state?.output === "string" && !state.time?.compacted ? [state.output] : []));

// insert puts a notice into a request. opencode builds each request afresh from its database, so this is done at every turn.
function insert(messages, text, after) {
  const at = messages.findIndex(({ info }) => info.id === after);
  const user = messages.findLast(({ info }) => info.role === "user")?.info;
  if (at < 0 || !user) return;
  const id = after + "_mews";
  const part = { type: "text", text, synthetic: true, id: "prt_" + id, messageID: id, sessionID: user.sessionID };
  messages.splice(at + 1, 0, { info: { ...user, id }, parts: [part] });
}
