// What all of the page's actions share.

import { el, sentence, show } from "./show.js";

// act does some work, and tells in the element with that id what came of it. The work returns that, or throws.
export async function act(id, button, work) {
  button.disabled = true;
  show(id, el("p.quiet", "Working…"));
  try {
    show(id, await work());
  } catch (error) {
    show(id, el("p.alarm", sentence(error.message), error.hint && ` ${sentence(error.hint)}`));
  }
  button.disabled = false;
  document.dispatchEvent(new Event("changed"));
}

// onSubmit has the form with that id do some work with its fields. It tells in the element whose id adds "-said".
export function onSubmit(id, work) {
  const form = document.getElementById(id);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    act(`${id}-said`, event.submitter, () => work(form.elements, event.submitter));
  });
}

// onPress does the same for the buttons that have the attribute data-NAME, whenever they are made.
export function onPress(name, id, work) {
  document.addEventListener("click", ({ target }) => {
    if (name in target.dataset) act(id, target, () => work(target.dataset[name]));
  });
}

export const actionButton = (name, value, label) => el("button.action", { type: "button", [`data-${name}`]: value }, label);
