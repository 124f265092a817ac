//! Random programs. Each table reads earlier ones, or is part of a loop that has one stable state.
//!
//! The variables are `P` and `Q` for peers, `K` for an item, `T` for a part of it, and `V…` for numbers.

use itertools::Itertools;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::syntax::without_lone_variables;

pub fn draw(random: &mut StdRng, has_services: bool) -> String {
    let mut program = Writer { random, tables: Vec::new(), lines: Vec::new() };
    program.declare("input", "link", "P", true);
    program.declare("input", "level", "K", true);
    program.declare("input", "flag", "K", false);
    for _ in 0..program.random.random_range(1..=3) {
        let (name, keys, has_value) = program.pick(&[
            ("flag", "K", false),
            ("level", "K", true),
            ("limit", "", true),
            ("part", "KT", false),
            ("part", "KT", false),
            ("mark", "PK", false),
        ]);
        program.declare("input", name, keys, has_value);
    }
    if has_services {
        let (has_lease, has_quota) = program.pick(&[(true, false), (false, true), (true, true)]);
        has_lease.then(|| program.lease());
        has_quota.then(|| program.quota());
    }
    for _ in 0..program.random.random_range(if has_services { 0..=2 } else { 1..=4 }) {
        match program.random.random_range(0..16) {
            0..5 => program.derived(),
            5..9 => program.message(),
            9..12 => program.choice(),
            12 => program.paths(),
            13 => program.flood(),
            14 => program.contest(),
            _ => program.relay(),
        }
    }
    program.derived();
    program.lines.join("\n")
}

struct Writer<'a> {
    random: &'a mut StdRng,
    /// Those that a new rule may read.
    tables: Vec<Table>,
    lines: Vec<String>,
}

#[derive(Clone)]
struct Table {
    name: String,
    /// The variable of each key column.
    keys: &'static str,
    has_value: bool,
    has_path: bool,
}

#[derive(Default)]
struct Body {
    literals: Vec<String>,
    /// The key variables that are bound.
    keys: String,
    numbers: Vec<String>,
}

impl Table {
    fn atom(&self, key: impl FnMut(char) -> char, value: &str) -> String {
        let keys = self.keys.chars().map(key).map(String::from);
        let values = [self.has_value.then_some(value), self.has_path.then_some("_")];
        let mut columns = keys.chain(values.into_iter().flatten().map(String::from));
        format!("{}({})", self.name, columns.join(", "))
    }
}

impl Body {
    fn of(literals: String, keys: &str) -> Self {
        Self { literals: vec![literals], keys: keys.into(), numbers: Vec::new() }
    }

    fn new_number(&mut self) -> String {
        self.numbers.push(format!("V{}", self.numbers.len()));
        self.numbers[self.numbers.len() - 1].clone()
    }

    fn bound_or_any(&self, key: char) -> char {
        if self.keys.contains(key) { key } else { '_' }
    }
}

impl Writer<'_> {
    fn derived(&mut self) {
        let shapes =
            [("K", false), ("K", false), ("K", true), ("K", true), ("KT", false), ("PK", false)];
        let (keys, has_value) = self.pick(&shapes);
        let bodies = (0..self.pick(&[1, 1, 2])).map(|_| self.body(keys)).collect_vec();
        let table = self.declare("derived", "fact", keys, has_value);
        for body in bodies {
            let head = table.atom(|key| key, &self.value(&body));
            self.rule("rule", &head, body);
        }
    }

    fn message(&mut self) {
        let (keys, has_value) =
            self.pick(&[("PK", false), ("PK", true), ("PK", true), ("PKT", false)]);
        let mut body = self.body(&keys[1..]);
        let receiver = if body.keys.contains('P') && self.random.random() { 'P' } else { 'Q' };
        body.literals.extend((receiver == 'Q').then(|| "link0(Q, _)".into()));
        let table = self.declare("message", "news", keys, has_value);
        let head = table.atom(|key| if key == 'P' { receiver } else { key }, &self.value(&body));
        self.rule("rule", &head, body);
    }

    fn choice(&mut self) {
        let bodies = (0..self.pick(&[1, 1, 2])).map(|_| self.body("K")).collect_vec();
        let has_value = self.random.random_bool(0.7);
        let table = self.declare("choice", "pick", "K", has_value);
        for body in bodies {
            let head = table.atom(|key| key, body.numbers.first().map_or("_", String::as_str));
            self.rule("allow", &head, body);
        }
    }

    /// A peer is alive while its last heartbeat is at most one tick old.
    fn lease(&mut self) {
        let clock = self.declare("input", "clock", "", true).name;
        let beat = self.declare("input", "beat", "K", true).name;
        let renew = self.declare("message", "renew", "PK", true).name;
        self.tables.retain(|table| table.name != beat && table.name != renew);
        let tell = Body::of(format!("{beat}(K, N), link0(P, _)"), "PK");
        self.rule("rule", &format!("{renew}(P, K, N)"), tell);
        let hear = format!("{renew}(P, K, N), link0(P, _), {clock}(Now), Now <= N + 1");
        let alive = self.declare("derived", "alive", "PK", false).name;
        self.rule("rule", &format!("{alive}(P, K)"), Body::of(hear, "PK"));
    }

    /// Parts are admitted, by a rule or by choice, while a derived table says that there is room.
    fn quota(&mut self) {
        let is_chosen = self.random.random();
        let taken = match is_chosen {
            true => self.declare("choice", "run", "KT", false).name,
            false => self.declare("input", "taken", "KT", false).name,
        };
        let queued = self.declare("input", "queued", "KT", false).name;
        let free = self.declare("derived", "free", "K", true).name;
        let room = Body::of(format!("level1(K, All), Used = count {taken}(K, _)"), "K");
        self.rule("rule", &format!("{free}(K, All - Used)"), room);
        let fits = Body::of(format!("{queued}(K, T), {free}(K, Free), Free > 0"), "KT");
        let admitted = self.declare("derived", "admitted", "KT", false).atom(|key| key, "");
        if is_chosen {
            self.rule("allow", &format!("{taken}(K, T)"), fits);
            self.rule("rule", &admitted, Body::of(format!("{taken}(K, T)"), "KT"));
        } else {
            self.rule("rule", &admitted, fits);
        }
    }

    /// Cheapest paths, as in routing.
    fn paths(&mut self) {
        let (best, offer) = (self.name("best"), self.name("offer"));
        let columns = "item: text -> n: int, path: path";
        self.lines.push(format!("derived {best}({columns}) prefer min n, min len(path)."));
        self.lines.push(format!("message {offer}(peer: node, {columns})."));
        let source = self.body("K");
        let head = format!("{best}(K, {}, [me])", self.value(&source));
        self.rule("rule", &head, source);
        let learn = format!("{offer}(P, K, N, Path), link0(P, Cost), me not in Path");
        self.guarded("rule", &format!("{best}(K, N + Cost, [me] + Path)"), learn);
        let tell = format!("{best}(K, N, Path), link0(P, _), P not in Path");
        self.guarded("rule", &format!("{offer}(P, K, N, Path)"), tell);
        self.tables.push(Table { name: best, keys: "K", has_value: true, has_path: true });
    }

    /// News that spreads for a few hops, and counts down when its source goes.
    fn flood(&mut self) {
        let (reach, wave) = self.looped("derived", "reach", " prefer max n");
        let (source, hops) = (self.body("K"), self.random.random_range(1..=3));
        self.rule("rule", &format!("{reach}(K, {hops})"), source);
        let learn = format!("{wave}(P, K, N), link0(P, _), N > 0");
        self.guarded("rule", &format!("{reach}(K, N - 1)"), learn);
        self.close_loop(reach, &wave);
    }

    /// A node leads, and says so, unless it hears of a higher level.
    fn contest(&mut self) {
        let (lead, claim) = self.looped("derived", "lead", "");
        let beaten = self.name("beaten");
        self.lines.push(format!("derived {beaten}(item: text)."));
        let hear = format!("level1(K, Own), {claim}(P, K, N), link0(P, _), N > Own");
        self.guarded("rule", &format!("{beaten}(K)"), hear);
        let body = Body::of(format!("level1(K, N), not {beaten}(K)"), "K");
        self.rule("rule", &format!("{lead}(K, N)"), body);
        self.close_loop(lead, &claim);
    }

    /// Choices that allow further choices at the peers.
    fn relay(&mut self) {
        let (take, told) = self.looped("choice", "take", "");
        let source = self.body("K");
        self.rule("allow", &format!("{take}(K, 0)"), source);
        let learn = format!("{told}(P, K, M), link0(P, _), N == M + 1");
        self.guarded("allow", &format!("{take}(K, N)"), learn);
        self.close_loop(take, &told);
    }

    /// Declares a table, and the message that passes its tuples on.
    fn looped(&mut self, kind: &str, name: &str, prefer: &str) -> (String, String) {
        let (table, message) = (self.name(name), self.name("told"));
        self.lines.push(format!("{kind} {table}(item: text -> n: int){prefer}."));
        self.lines.push(format!("message {message}(peer: node, item: text -> n: int)."));
        (table, message)
    }

    fn close_loop(&mut self, name: String, message: &str) {
        self.guarded("rule", &format!("{message}(P, K, N)"), format!("{name}(K, N), link0(P, _)"));
        self.tables.push(Table { name, keys: "K", has_value: true, has_path: false });
    }

    /// A rule of a loop, perhaps with a further condition on the peer and the item.
    fn guarded(&mut self, word: &str, head: &str, literals: String) {
        let mut body = Body::of(literals, "PK");
        if self.random.random_bool(0.4) {
            self.condition(&mut body);
        }
        self.rule(word, head, body);
    }

    /// A body that binds these key variables.
    fn body(&mut self, keys: &str) -> Body {
        let mut body = Body::default();
        let first = self.table(|table| table.keys.contains('K'));
        self.join(&mut body, &first.unwrap());
        for key in keys.chars() {
            if !body.keys.contains(key) {
                let table = self.table(|table| table.keys.contains(key));
                let table = table.unwrap_or_else(|| self.declare("input", "part", "KT", false));
                self.join(&mut body, &table);
            }
        }
        (0..self.pick(&[0, 1, 1, 1, 2])).for_each(|_| self.condition(&mut body));
        body
    }

    fn join(&mut self, body: &mut Body, table: &Table) {
        let value = match body.numbers.choose(self.random) {
            Some(number) if self.random.random_bool(0.25) => number.clone(),
            _ if table.has_value => body.new_number(),
            _ => String::new(),
        };
        body.literals.push(table.atom(|key| key, &value));
        if table.name.starts_with("news") && self.random.random_bool(0.7) {
            body.literals.push("link0(P, _)".into());
        }
        body.keys += table.keys;
    }

    fn condition(&mut self, body: &mut Body) {
        let used = body.literals.concat();
        let is_fresh = |table: &Table| !used.contains(&format!("{}(", table.name));
        let Some(table) = self.table(is_fresh) else { return };
        match self.random.random_range(0..10) {
            0..2 => self.join(body, &table),
            2..4 if !body.numbers.is_empty() => {
                let number = self.pick(&body.numbers);
                self.compare(body, &number);
            }
            4..6 => self.count(body),
            6 | 7 => self.every(body),
            _ => body.literals.push(format!("not {}", table.atom(|it| body.bound_or_any(it), "_"))),
        }
    }

    fn count(&mut self, body: &mut Body) {
        let table = self.table(|table| table.keys.contains(['P', 'T'])).unwrap();
        let over = if table.keys.contains('T') { 'T' } else { 'P' };
        let atom = table.atom(|key| if key == over { '_' } else { body.bound_or_any(key) }, "_");
        let number = body.new_number();
        body.literals.push(format!("{number} = count {atom}"));
        self.compare(body, &number);
    }

    fn every(&mut self, body: &mut Body) {
        let each = self.table(|table| table.keys.contains(['P', 'T'])).unwrap();
        let over = if each.keys.contains('T') { 'T' } else { 'P' };
        let own = if body.literals.concat().contains('X') { 'Y' } else { 'X' };
        let key = |key| if key == over { own } else { body.bound_or_any(key) };
        let has = self.table(|it| {
            it.name != each.name
                && it.keys.contains(over)
                && it.keys.chars().all(|it| key(it) != '_')
        });
        let literal =
            has.map(|has| format!("every {} has {}", each.atom(key, "_"), has.atom(key, "_")));
        body.literals.extend(literal);
    }

    /// Compares a number with a constant or an input.
    fn compare(&mut self, body: &mut Body, number: &str) {
        let mut bound = self.random.random_range(1..=3).to_string();
        if self.random.random() {
            let table =
                self.table(|it| ["level", "limit"].iter().any(|name| it.name.starts_with(name)));
            bound = body.new_number();
            body.literals.push(table.unwrap().atom(|key| key, &bound));
        }
        let sign = self.pick(&["<", "<=", ">", ">=", "<", ">=", "==", "!="]);
        body.literals.push(format!("{number} {sign} {bound}"));
    }

    fn value(&mut self, body: &Body) -> String {
        let constant = self.random.random_range(0..4).to_string();
        let mut number = || body.numbers.choose(self.random).unwrap_or(&constant).clone();
        let (one, other) = (number(), number());
        match self.random.random_range(0..6) {
            0 if one != other => format!("{one} + {other}"),
            1 if one != other => format!("{}({one}, {other})", self.pick(&["min", "max"])),
            2 => constant,
            _ => one,
        }
    }

    /// Half of the time it is the latest that fits, so that programs are deep.
    fn table(&mut self, fits: impl Fn(&Table) -> bool) -> Option<Table> {
        let tables = self.tables.iter().filter(|table| fits(table)).cloned().collect_vec();
        if self.random.random() { tables.last() } else { tables.choose(self.random) }.cloned()
    }

    fn declare(&mut self, kind: &str, name: &str, keys: &'static str, has_value: bool) -> Table {
        let table = Table { name: self.name(name), keys, has_value, has_path: false };
        let mut columns = keys.chars().map(|key| match key {
            'P' => "peer: node",
            'K' => "item: text",
            _ => "part: int",
        });
        let ending = match (has_value, kind) {
            (false, _) => ")",
            (true, "input" | "choice") => " -> n: int)",
            _ => {
                self.pick(&[" -> n: int)", " -> n: int) prefer min n", " -> n: int) prefer max n"])
            }
        };
        self.lines.push(format!("{kind} {}({}{ending}.", table.name, columns.join(", ")));
        self.tables.push(table.clone());
        table
    }

    fn rule(&mut self, word: &str, head: &str, body: Body) {
        let (name, body) = (self.name("r"), body.literals.iter().unique().join(", "));
        self.lines.push(without_lone_variables(&format!("{word} {name}: {head} :- {body}.")));
    }

    fn name(&self, stem: &str) -> String {
        format!("{stem}{}", self.lines.len())
    }

    fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options.choose(self.random).unwrap().clone()
    }
}
