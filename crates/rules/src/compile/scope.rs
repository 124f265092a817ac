//! The variables of one rule, and the types of expressions over them.

use crate::expr::{Expr, Function, MAX_SLOTS, ME, Slot, Slots};
use crate::syntax::{Call, Form, Mistake, Term, Word, nearest};
use crate::text::items;
use crate::{Type, Value, bgp};

const FUNCTIONS: [&str; 11] = [
    "len",
    "first",
    "last",
    "min",
    "max",
    "prefix",
    "aspath",
    "communities",
    "rest",
    "hops",
    "public",
];

#[derive(Default)]
pub(super) struct Scope<'a> {
    pub variables: Vec<Variable<'a>>,
    pub constants: Vec<(Slot, Vec<u8>)>,
    /// The last slot taken. Slot 0 is `me`.
    last_slot: Slot,
}

pub(super) struct Variable<'a> {
    pub name: Word<'a>,
    pub slot: Slot,
    pub ty: Type,
    pub uses: usize,
}

impl<'a> Scope<'a> {
    /// `me` and the constants.
    pub fn known(&self) -> Slots {
        self.constants.iter().fold(1 << ME, |slots, (slot, _)| slots | 1 << slot)
    }

    pub fn new_slot(&mut self, at: Word) -> Result<Slot, Mistake> {
        if usize::from(self.last_slot) + 1 == MAX_SLOTS {
            let mistake = at.mistake("this rule has too many variables and constants");
            return Err(mistake.hint("move a part of it into a derived table"));
        }
        self.last_slot += 1;
        Ok(self.last_slot)
    }

    pub fn has(&self, name: Word) -> bool {
        self.variables.iter().any(|variable| variable.name.text == name.text)
    }

    /// The slot of a variable that gets its value here, unless it has one already.
    pub fn define(&mut self, name: Word<'a>, ty: Type) -> Result<Slot, Mistake> {
        if !self.has(name) {
            let slot = self.new_slot(name)?;
            self.variables.push(Variable { name, slot, ty, uses: 0 });
        }
        let (slot, found) = self.read(name)?;
        check_type(name, found, ty).map(|()| slot)
    }

    pub fn typed(&mut self, term: &Term<'a>, wanted: Type) -> Result<Expr, Mistake> {
        let (expr, found) = self.expr(term)?;
        check_type(term.word, found, wanted).map(|()| expr)
    }

    pub fn expr(&mut self, term: &Term<'a>) -> Result<(Expr, Type), Mistake> {
        match &term.form {
            Form::Any => Err(term.word.mistake("`_` has no value").hint("use a variable here")),
            Form::Me => Ok((Expr::Slot(ME), Type::Node)),
            Form::Variable => self.read(term.word).map(|(slot, ty)| (Expr::Slot(slot), ty)),
            Form::Int(number) => self.constant(term.word, &Value::Int(*number)),
            Form::Text(text) => self.constant(term.word, &Value::Text(text.clone())),
            Form::List(terms) => self.list(terms),
            Form::Call(call) if matches!(call.name.text, "aspath" | "communities") => {
                self.listed(call)
            }
            Form::Call(call) if call.name.text == "prefix" => self.prefix(call),
            Form::Call(call) => self.call(call),
        }
    }

    /// Whether every variable in `term` has a value by now.
    pub fn can_evaluate(&self, term: &Term) -> bool {
        match &term.form {
            Form::Variable => self.has(term.word),
            Form::List(terms) | Form::Call(Call { arguments: terms, .. }) => {
                terms.iter().all(|term| self.can_evaluate(term))
            }
            _ => true,
        }
    }

    /// The name that `name` is likely a slip for, as a hint; or else `otherwise`.
    pub fn suggest(&self, name: Word, otherwise: &str) -> String {
        let names = self.variables.iter().map(|variable| variable.name.text);
        nearest(name.text, names).map_or(otherwise.to_owned(), |it| format!("did you mean `{it}`?"))
    }

    fn read(&mut self, name: Word) -> Result<(Slot, Type), Mistake> {
        if let Some(variable) = self.variables.iter_mut().find(|it| it.name.text == name.text) {
            variable.uses += 1;
            return Ok((variable.slot, variable.ty));
        }
        let hint = self.suggest(name, "a variable gets its value from a plain atom, or from `=`");
        Err(name.mistake(format!("nothing gives `{name}` a value")).hint(hint))
    }

    fn constant(&mut self, at: Word, value: &Value) -> Result<(Expr, Type), Mistake> {
        let bytes = value
            .encode()
            .ok_or_else(|| at.mistake(format!("this is not a valid {}", value.ty())))?;
        let slot = self.new_slot(at)?;
        self.constants.push((slot, bytes));
        Ok((Expr::Slot(slot), value.ty()))
    }

    /// A path of nodes or, if it starts with an int, of AS numbers.
    fn list(&mut self, terms: &[Term<'a>]) -> Result<(Expr, Type), Mistake> {
        let (mut items, mut ty) = (Vec::new(), Type::Node);
        for term in terms {
            let (item, found) = self.expr(term)?;
            if items.is_empty() && found == Type::Int {
                ty = found;
            }
            check_type(term.word, found, ty)?;
            items.push(item);
        }
        if ty == Type::Node {
            return Ok((Expr::Apply(Function::List, items), Type::Path));
        }
        let apply = |function, arguments| Expr::Apply(Function::OnBytes(function), arguments);
        let paths = items.into_iter().map(|item| apply(bgp::Function::Only, vec![item]));
        let path = paths.reduce(|a, b| apply(bgp::Function::Concat, vec![a, b]));
        Ok((path.expect("it starts with an int"), Type::AsPath))
    }

    fn listed(&mut self, Call { name, arguments }: &Call<'a>) -> Result<(Expr, Type), Mistake> {
        let [Term { word, form: Form::Text(text) }] = &arguments[..] else {
            return Err(
                name.mistake(format!("`{name}` takes one text, with spaces between its items"))
            );
        };
        let value = match name.text {
            "aspath" => Value::AsPath(items(*word, text, "an AS number")?),
            _ => Value::Communities(items(*word, text, "a community, such as 65000:1")?),
        };
        self.constant(*word, &value)
    }

    fn prefix(&mut self, call: &Call<'a>) -> Result<(Expr, Type), Mistake> {
        if let [Term { word, form: Form::Text(text) }] = &call.arguments[..]
            && let Ok(net) = text.parse()
        {
            return self.constant(*word, &Value::Prefix(net));
        }
        Err(call.name.mistake("this is not a valid prefix").hint("write `prefix(\"10.0.0.0/8\")`"))
    }

    fn call(&mut self, Call { name, arguments }: &Call<'a>) -> Result<(Expr, Type), Mistake> {
        use Function::OnBytes;
        use Type::{AsPath, Communities, Int, Node, Path, Prefix, Text};
        let arguments = arguments.iter().map(|argument| self.expr(argument));
        let (arguments, types): (Vec<_>, Vec<_>) = arguments.collect::<Result<_, _>>()?;
        let (function, ty) = match (name.text, &types[..]) {
            ("+", [Int, Int]) => (Function::Add, Int),
            ("+", [Path, Path]) => (Function::Concat, Path),
            ("-", [Int, Int]) => (Function::Subtract, Int),
            ("*", [Int, Int]) => (Function::Multiply, Int),
            ("/", [Int, Int]) => (Function::Divide, Int),
            ("%", [Int, Int]) => (Function::Remainder, Int),
            ("min", [a, b]) if a == b => (Function::Min, *a),
            ("max", [a, b]) if a == b => (Function::Max, *a),
            ("+", [AsPath, AsPath]) => (OnBytes(bgp::Function::Concat), AsPath),
            ("+", [Communities, Communities]) => (OnBytes(bgp::Function::Union), Communities),
            ("len", [Path | AsPath | Text]) => (Function::Len, Int),
            ("len", [Prefix]) => (OnBytes(bgp::Function::PrefixLength), Int),
            ("len", [Communities]) => (OnBytes(bgp::Function::Size), Int),
            ("first", [AsPath]) => (OnBytes(bgp::Function::First), Int),
            ("last", [AsPath]) => (OnBytes(bgp::Function::Last), Int),
            ("rest", [AsPath]) => (OnBytes(bgp::Function::Rest), AsPath),
            ("hops", [AsPath]) => (OnBytes(bgp::Function::Hops), AsPath),
            ("public", [AsPath]) => (OnBytes(bgp::Function::Public), AsPath),
            ("first", [Path]) => (Function::First, Node),
            ("last", [Path]) => (Function::Last, Node),
            (text, _) if text.len() > 1 && !FUNCTIONS.contains(&text) => {
                return Err(name.unknown("function", FUNCTIONS));
            }
            (_, types) => {
                let names: Vec<_> = types.iter().map(|ty| ty.name()).collect();
                let mistake =
                    name.mistake(format!("`{name}` does not apply to ({})", names.join(", ")));
                let wants_a_list = name.text == "+" && types.contains(&Node);
                return Err(if wants_a_list {
                    mistake.hint("`[Node]` is a path of one node")
                } else {
                    mistake
                });
            }
        };
        Ok((Expr::Apply(function, arguments), ty))
    }
}

fn check_type(at: Word, found: Type, wanted: Type) -> Result<(), Mistake> {
    if found == wanted {
        return Ok(());
    }
    Err(at.mistake(format!("`{at}` has type {found}, but {wanted} is needed here")))
}
