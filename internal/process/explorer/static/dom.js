// The only way in which pages make elements. A string among the children always becomes text, never markup.

// Control characters and those that reorder or hide text, but for line breaks, tabs and the joiners that scripts need.
const unseen = /(?![\n\t\u200c\u200d])[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu;
const codeOf = (unit) => `\\u${unit.charCodeAt(0).toString(16).padStart(4, "0")}`;
const escaped = (value) =>
  typeof value === "string" ? value.replace(unseen, (character) => character.replace(/[^]/g, codeOf)) : value;

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") Object.assign(element.style, value);
    else element.setAttribute(name, escaped(value));
  }
  const shown = children.flat(Infinity).filter((child) => child !== false && child != null);
  element.append(...shown.map(escaped));
  return element;
}

/** Makes an element from "tag.class.class", optional attributes, and children. False and null are left out. */
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  return fill(element, rest[0]?.constructor === Object ? rest.shift() : {}, rest);
}

export function svg(tag, attributes, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// A tap leaves its target hovered, and perhaps focused, though the finger has gone.
let touched = false;
for (const type of ["pointerdown", "pointermove"]) {
  addEventListener(type, (event) => (touched = event.pointerType === "touch"));
}

/** Selects what is "steady" and under a mouse or the keyboard's focus. It holds still, so that it can be read. */
export const held = () => `.steady:has(:focus-visible)${touched ? "" : ", .steady:hover"}`;

/** Makes a shown node like a fresh one. What is held or has not changed stays, with its focus, selection and scrolling. */
export function update(shown, fresh) {
  if (!shown.cloneNode().isEqualNode(fresh.cloneNode())) return shown.replaceWith(fresh);
  if (shown.isEqualNode(fresh) || shown.matches(held())) return;
  const [old, next] = [[...shown.childNodes], [...fresh.childNodes]];
  next.forEach((child, i) => (old[i] ? update(old[i], child) : shown.append(child)));
  for (const extra of old.slice(next.length)) extra.remove();
}
