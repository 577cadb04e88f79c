pub(crate) mod terms;
