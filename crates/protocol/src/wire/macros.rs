//! One macro for each shape that a conversion takes.

/// Any conversion, from an expression for each direction.
macro_rules! convert {
    ($ours:ty as $wire:ty, |$value:pat_param| $to:expr, |$given:pat_param| $from:expr) => {
        impl Wire<$wire> for $ours {
            fn to_wire(self) -> $wire {
                let $value = self;
                $to
            }

            fn from_wire($given: $wire) -> Result<Self, Malformed> {
                $from
            }
        }
    };
}

/// Protobuf makes every nested message optional. This lets `$ours` be required.
macro_rules! required {
    ($ours:ty as $wire:ty) => {
        convert!($ours as Option<$wire>, |value| Some(value.to_wire()), |wire| {
            Self::from_wire(present(wire)?)
        });
    };
}

/// Structs whose message has the same fields, and the same name unless one is given.
macro_rules! structs {
    ($($ours:ident $(as $wire:ident)? { $($field:ident),* })*) => {
        $(structs!(@one $ours [$($wire)? $ours] { $($field),* });)*
    };
    (@one $ours:ident [$wire:ident $($_default:ident)?] { $($field:ident),* }) => {
        convert!(
            $ours as proto::$wire,
            |$ours { $($field),* }| proto::$wire { $($field: $field.to_wire()),* },
            |proto::$wire { $($field),* }| Ok($ours { $($field: field(stringify!($field), $field)?),* })
        );
        required!($ours as proto::$wire);
    };
}

/// Values that travel as the only field of a message.
macro_rules! wrapped {
    ($($ours:ty as $wire:ident . $field:ident;)*) => {$(
        convert!(
            $ours as proto::$wire,
            |value| proto::$wire { $field: value.to_wire() },
            |proto::$wire { $field }| field(stringify!($field), $field)
        );
    )*};
}

/// Enums whose message holds a `oneof kind`. A variant with named fields travels as the nested
/// message of its own name, and one with no fields as `Empty`. A variant after `_ =>` stands for
/// every case that this version does not know.
macro_rules! oneofs {
    ($($ours:ident in $module:ident {
        $($variant:ident $(($inner:ident))? $({ $($field:ident),* })?),*
    } $(_ => $unknown:ident;)?)*) => {$(
        convert!(
            $ours as proto::$ours,
            |value| proto::$ours {
                kind: match value {$(
                    $ours::$variant $(($inner))? $({ $($field),* })? => {
                        Some(proto::$module::Kind::$variant(oneofs!(
                            @payload $module $variant $(($inner.to_wire()))?
                            $({ $($field: $field.to_wire()),* })?
                        )))
                    }
                )* $($ours::$unknown => None,)?},
            },
            |wire| Ok(match wire.kind {$(
                Some(proto::$module::Kind::$variant(oneofs!(
                    @payload $module $variant $(($inner))? $({ $($field),* })?
                ))) => $ours::$variant $((field(stringify!($inner), $inner)?))?
                    $({ $($field: field(stringify!($field), $field)?),* })?,
            )* None => present(None$(.or(Some($ours::$unknown)))?)?})
        );
        required!($ours as proto::$ours);
    )*};
    (@payload $module:ident $variant:ident) => { () };
    (@payload $module:ident $variant:ident ($($inner:tt)*)) => { $($inner)* };
    (@payload $module:ident $variant:ident $fields:tt) => { proto::$module::$variant $fields };
}

/// Enums without fields, which travel as numbers. They too may have a variant after `_ =>`.
macro_rules! enums {
    ($($ours:ident { $($variant:ident),* } $(_ => $unknown:ident;)?)*) => {$(
        convert!(
            $ours as i32,
            |value| match value {
                $($ours::$variant => proto::$ours::$variant.into(),)*
                $($ours::$unknown => proto::$ours::Unspecified.into(),)?
            },
            |number| match proto::$ours::try_from(number) {
                $(Ok(proto::$ours::$variant) => Ok($ours::$variant),)*
                Ok(proto::$ours::Unspecified) | Err(_) => {
                    None$(.or(Some($ours::$unknown)))?.ok_or_else(|| Malformed::new("not a known value"))
                }
            }
        );
    )*};
}

pub(super) use {convert, enums, oneofs, required, structs, wrapped};
