// The plugin for opencode. It is loaded after the user's own, so it sees each request as they have left it.

import { answered, describe, launch, tell } from "./mews.mjs";

export const Mews = async () => {
  for (const name of launch.unset ?? []) delete process.env[name];
  process.env[launch.own] = "1";

  let main; // the session that was prompted first; any other is a subagent's
  let request = []; // the messages that the main session last sent to the model
  let compacting = false;
  const busy = new Set(); // other sessions that are at work
  const notices = new Map(); // by their text, the message that each follows

  // onAnswer is called for the text and the tool calls of each answer, which cannot come before its request.
  const onAnswer = async (session) => {
    if (session === main) await answered(request.flatMap((message) => message.parts.map((part) => part.text)));
  };

  return {
    "chat.message": async ({ sessionID }) => {
      main ??= sessionID;
    },
    "experimental.session.compacting": async ({ sessionID }) => {
      compacting ||= sessionID === main;
    },
    "experimental.chat.messages.transform": async (_, { messages }) => {
      const last = messages.at(-1)?.info;
      if (!last || last.sessionID !== main) return;
      if (!compacting && busy.size === 0) {
        const reply = await tell("turn", { session: main, after: last.id });
        for (const { text, after } of reply.notices ?? []) notices.set(text, after);
      }
      for (const [text, after] of [...notices].reverse()) insert(messages, text, after);
      request = compacting ? [] : messages; // Writing a summary is no answer to a notice.
      compacting = false;
    },
    "experimental.text.complete": ({ sessionID }) => onAnswer(sessionID),
    "tool.execute.before": async ({ tool, sessionID, callID }, { args }) => {
      await onAnswer(sessionID);
      const { denied } = await tell("start", { id: callID, session: sessionID === main ? "" : sessionID, ...describe(tool, args) });
      if (denied) throw new Error(denied);
    },
    "tool.execute.after": async ({ callID }) => {
      await tell("finish", { id: callID });
    },
    "shell.env": async (_, { env }) => {
      env[launch.own] = "";
    },
    event: async ({ event: { type, properties } }) => {
      const { sessionID, status, part } = properties ?? {};
      if (type === "session.status" && sessionID !== main) {
        status.type === "idle" ? busy.delete(sessionID) : busy.add(sessionID);
      } else if (type === "message.part.updated" && part.state?.status === "error") {
        await tell("finish", { id: part.callID }); // There is no hook after a call that fails.
      }
    },
  };
};

// insert puts a notice into a request. opencode builds each request afresh from its database, so this is done at every turn.
function insert(messages, text, after) {
  const at = messages.findIndex(({ info }) => info.id === after);
  const user = messages.findLast(({ info }) => info.role === "user")?.info;
  if (at < 0 || !user) return;
  const id = after + "_mews";
  const part = { type: "text", text, synthetic: true, id: "prt_" + id, messageID: id, sessionID: user.sessionID };
  messages.splice(at + 1, 0, { info: { ...user, id }, parts: [part] });
}
