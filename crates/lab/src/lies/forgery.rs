//! Plausible tuples and replies that are not true.

use inquest_check::Served;
use inquest_log::{Packed, Page, Record};
use inquest_net::{Request, Response};
use inquest_node::Reply;
use inquest_roster::{NodeId, Position};
use inquest_rules::{Engine, Facts, Kind, Program, Table, Tuple, Type, Value};

use super::story::Plot;

/// How many things that already stand a node lies about at once, when the order names none.
pub(super) const MAX_AT_ONCE: usize = 16;
/// The prefix that is made up when no other is at hand.
const DOCUMENTATION_PREFIX: &str = "203.0.113.0/24";

/// The tuple with its first number made `by` worse. None if it has no number outside its key.
pub(crate) fn altered(program: &Program, tuple: &Tuple, by: u64) -> Option<Tuple> {
    renumbered(program, tuple, |number| number.saturating_add(by))
}

fn renumbered(program: &Program, tuple: &Tuple, change: impl Fn(u64) -> u64) -> Option<Tuple> {
    let table = program.table(tuple.table())?;
    let index = table.columns.iter().position(|column| !column.is_key && column.ty == Type::Int)?;
    let mut values: Vec<Value> = program.values(tuple).into_iter().collect::<Option<_>>()?;
    let Value::Int(number) = values.get_mut(index)? else { return None };
    *number = change(*number);
    Some(Tuple::new(tuple.key(), program.tuple(table.id, &values).ok()?.value()))
}

/// A false version of a message that its receiver will act on: a cheaper route, or the news that
/// a task is done when it has only been accepted.
pub(super) fn tempting(plot: &Plot, message: &Tuple) -> Option<Tuple> {
    let program = plot.program();
    let table = program.table(message.table())?;
    if table.name != "accepted" {
        let is_job = table.columns.iter().any(|column| column.name == "job");
        let cheaper = |cost: u64| match cost {
            0 => 1,
            _ if plot.aim.slight => cost - 1,
            _ => 0,
        };
        return (!is_job).then(|| renumbered(program, message, cheaper))?;
    }
    let values: Vec<Value> = program.values(message).into_iter().collect::<Option<_>>()?;
    let stored = program.tuple(program.table_named("stored")?.id, &values).ok()?;
    Some(if message.is_outgoing() { stored.mirrored(message.peer()) } else { stored })
}

/// A message from `sender` about what the order names, as its receiver holds it.
pub(super) fn message(plot: &Plot, sender: NodeId) -> Option<Tuple> {
    let program = plot.program();
    let named = plot.aim.table.and_then(|table| program.table(table));
    let usual = if plot.aim.given("job").is_some() { "stored" } else { "advert" };
    let table = named.filter(|table| table.kind == Kind::Message).or(program.table_named(usual))?;
    let tuple = filled(plot, table, sender)?;
    // The peer is the key's last column, whatever the order gave for it.
    Some(tuple.mirrored(sender).mirrored(sender))
}

/// A tuple with the columns that the order gives, and the likeliest values for the rest.
pub(super) fn filled(plot: &Plot, table: &Table, sender: NodeId) -> Option<Tuple> {
    let value = |column: &inquest_rules::Column| match (plot.aim.given(&column.name), column.ty) {
        (Some(Value::Path(_)), _) if plot.aim.table != Some(table.id) => {
            Some(Value::Path(vec![sender]))
        }
        (Some(given), _) => Some(given.clone()),
        (None, Type::Int) => Some(Value::Int(u64::from(column.name == "attempt"))),
        (None, Type::Node) => Some(Value::Node(sender)),
        (None, Type::Text) => Some(Value::Text("forged".into())),
        (None, Type::Prefix) => DOCUMENTATION_PREFIX.parse().ok().map(Value::Prefix),
        (None, Type::Path) => Some(Value::Path(vec![sender])),
        (None, Type::AsPath) => Some(Value::AsPath(Vec::new())),
        (None, Type::Communities) => Some(Value::Communities(Default::default())),
    };
    let values: Vec<_> = table.columns.iter().map(value).collect::<Option<_>>()?;
    plot.program().tuple(table.id, &values).ok()
}

/// The live tuples of one table.
pub(super) fn held(engine: &mut Engine, table: &str) -> Vec<(Position, Tuple)> {
    let program = engine.program().clone();
    let pattern = program.table_named(table).and_then(|table| program.pattern(table.id, &[]).ok());
    pattern.and_then(|pattern| engine.matching(&pattern).ok()).unwrap_or_default()
}

/// The sends or the beliefs that stand and that the order covers.
pub(super) fn standing_messages(plot: &Plot, engine: &mut Engine, sent: bool) -> Vec<Tuple> {
    let program = engine.program().clone();
    let tables = program.tables().iter().filter(|table| table.kind == Kind::Message);
    let patterns = tables.filter_map(|table| program.pattern(table.id, &[]).ok());
    let patterns = patterns.map(|pattern| if sent { pattern.outgoing() } else { pattern });
    let all = patterns.flat_map(|pattern| engine.matching(&pattern).unwrap_or_default());
    all.map(|(_, tuple)| tuple).filter(|tuple| plot.concerns(tuple)).take(MAX_AT_ONCE).collect()
}

/// The peer that the order names, or else all that the node has to do with.
pub(super) fn peers(plot: &Plot, engine: &mut Engine) -> Vec<NodeId> {
    if let Some(to) = plot.aim.to {
        return vec![to];
    }
    let program = plot.program();
    let links = held(engine, "link").into_iter().flat_map(|(_, link)| program.values(&link));
    let linked: Vec<_> = links.flatten().collect();
    let is_peer = |&node: &NodeId| match plot.aim.given("job") {
        Some(_) => engine.has_beliefs(node) || engine.has_sends(node),
        None => linked.contains(&Value::Node(node)),
    };
    plot.cluster.roster().active().filter(is_peer).collect()
}

/// The pages in a reply, and whose log they are of.
pub(super) fn pages_in<'a>(
    request: &Request,
    reply: &'a mut Reply,
) -> Option<(NodeId, Vec<&'a mut Packed>)> {
    let (Reply::Now(response) | Reply::After(_, response)) = reply else { return None };
    match (request, response) {
        (Request::Read(read), Response::Read(reply)) => {
            Some((read.head.signer, reply.pages.iter_mut().collect()))
        }
        (Request::Blocks { owner, .. }, Response::Blocks(blocks)) => {
            Some((*owner, blocks.iter_mut().flatten().collect()))
        }
        _ => None,
    }
}

/// Edits every chunk of the node's own log in a reply, and signs for the result.
pub(super) fn serve_edited(
    plot: &mut Plot,
    request: &Request,
    reply: &mut Reply,
    edit: impl Fn(&Plot, &mut Vec<Record>),
) {
    let Some((_, pages)) = pages_in(request, reply).filter(|(owner, _)| *owner == plot.me()) else {
        return;
    };
    let mut edited = false;
    for packed in pages {
        let page = Page::unpack(packed).ok();
        if let Some(other) = page.and_then(|page| page.rewritten(|records| edit(plot, records))) {
            (*packed, edited) = (other, true);
        }
    }
    if edited {
        plot.told();
        sign_again(plot, reply);
    }
}

/// Makes an owner's signature fit the pages that its reply has now.
pub(super) fn sign_again(plot: &Plot, reply: &mut Reply) {
    if let Reply::Now(Response::Read(reply)) | Reply::After(_, Response::Read(reply)) = reply
        && let Some(served) = &mut reply.served
    {
        let pages = reply.pages.iter().filter_map(|packed| Page::unpack(packed).ok());
        let listed: Vec<_> = pages.map(|page| (page.id(), page.hash())).collect();
        *served = plot.signer.sign(Served::of(served.body.root, &listed));
    }
}

/// The page with one bit of its content flipped. It still unpacks.
pub(super) fn garbled(packed: &Packed, bit: usize) -> Packed {
    let mut content = Page::unpack(packed).map(|page| page.content().to_vec()).unwrap_or_default();
    let place = bit / 8 % content.len().max(1);
    if let Some(byte) = content.get_mut(place) {
        *byte ^= 1 << (bit % 8);
    }
    Packed::new(packed.id, &content)
}
