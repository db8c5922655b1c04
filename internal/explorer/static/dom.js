// The only way in which pages make elements. A string among the children always becomes text, never markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") Object.assign(element.style, value);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child !== false && child != null));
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

/**
 * Makes a shown node like a fresh one. What has not changed stays, with its focus, selection and scrolling. So does
 * anything "steady" under a person's pointer or focus, so that its rows can be read and followed.
 */
export function update(shown, fresh) {
  if (!shown.cloneNode().isEqualNode(fresh.cloneNode())) return shown.replaceWith(fresh);
  if (shown.isEqualNode(fresh) || shown.matches(".steady:hover, .steady:focus-within")) return;
  const [old, next] = [[...shown.childNodes], [...fresh.childNodes]];
  next.forEach((child, i) => (old[i] ? update(old[i], child) : shown.append(child)));
  for (const extra of old.slice(next.length)) extra.remove();
}
