//! A group of rows without its empty pages, which the format allows and the library may take for a column's end.

use parquet::arrow::arrow_reader::RowGroups;
use parquet::column::page::{Page, PageIterator, PageMetadata, PageReader};
use parquet::errors::Result;
use parquet::file::metadata::{ParquetMetaData, RowGroupMetaData};
use parquet::file::reader::{FileReader, RowGroupReader};

pub struct Group<'a> {
    file: &'a ParquetMetaData,
    reader: Box<dyn RowGroupReader + 'a>,
}

impl<'a> Group<'a> {
    pub fn open(file: &'a impl FileReader, place: usize) -> Result<Self> {
        Ok(Self { file: file.metadata(), reader: file.get_row_group(place)? })
    }
}

impl RowGroups for Group<'_> {
    fn num_rows(&self) -> usize {
        self.reader.metadata().num_rows() as usize
    }

    fn column_chunks(&self, place: usize) -> Result<Box<dyn PageIterator>> {
        Ok(Box::new(OneChunk(Some(FilledPages(self.reader.get_column_page_reader(place)?)))))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(std::iter::once(self.reader.metadata()))
    }

    fn metadata(&self) -> &ParquetMetaData {
        self.file
    }
}

struct OneChunk(Option<FilledPages>);

impl PageIterator for OneChunk {}

impl Iterator for OneChunk {
    type Item = Result<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(Ok(Box::new(self.0.take()?)))
    }
}

struct FilledPages(Box<dyn PageReader>);

impl Iterator for FilledPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.find(|page| !page.as_ref().is_ok_and(|page| page.is_data_page() && page.num_values() == 0))
    }
}

impl PageReader for FilledPages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        self.next().transpose()
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.0.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.0.skip_next_page()
    }
}
