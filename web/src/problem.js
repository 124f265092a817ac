// The page for a question that got no answer.

import { here, linkTo } from "./address.js";
import { Problem, useToken } from "./api.js";
import { button, el, facts } from "./dom.js";

/** @param {Error} error @param {() => unknown} again Asks what the form now says. */
export function problemPage(error, again) {
  const { fix = "ask again", meant } = error instanceof Problem ? error : {};
  const parts =
    error.cause === "token"
      ? [el("p", "", `${error.message}.`), tokenForm(again)]
      : [
          facts([
            ["Cause", error.message],
            ["Fix", fix],
          ]),
          el(
            "p",
            "actions",
            meant && el("a", { href: linkTo({ ...here(), tuple: meant }) }, `Ask about ${meant}`),
            button("", again, "Ask again"),
          ),
        ];
  const attributes = { id: "problem", class: "card unverified", role: "alert" };
  return [el("section", attributes, el("h1", "", "No answer"), ...parts)];
}

/** @param {() => unknown} again */
function tokenForm(again) {
  const input = el("input", {
    type: "password",
    size: 40,
    placeholder: "Token",
    "aria-label": "Token",
  });
  const made = el("form", "actions", input, el("button", "primary", "Use token"));
  made.addEventListener("submit", (event) => {
    event.preventDefault();
    useToken(input.value);
    again();
  });
  return made;
}
